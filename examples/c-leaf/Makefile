BUILD_DIRECTORY ?= build
CFLAGS ?= -O2 -g
REQUIRED_FLAGS := -std=c11 -D_POSIX_C_SOURCE=200809L -Wall -Wextra -Wpedantic -Wshadow

$(BUILD_DIRECTORY)/kernwick-leaf: $(wildcard src/*.c src/*.h)
	mkdir -p $(BUILD_DIRECTORY)
	$(CC) $(REQUIRED_FLAGS) $(CFLAGS) -o $@ $(filter %.c,$^) $(LDFLAGS) -lcrypto

.PHONY: clean
clean:
	rm -f $(BUILD_DIRECTORY)/kernwick-leaf
