// A minimal Kernwick leaf: the arguments, the socket and the event loop.
#include "application.h"
#include "files.h"
#include "pipes.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <poll.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

enum {
    MAX_RELAY_COUNT = 8,
    // At most one request, and so one new link, per interval keeps the small grants within their three shares.
    DIAL_INTERVAL = SECOND,
    MAX_DIAL_JITTER = 250 * MILLISECOND,
    MAX_WAIT_TIME = 50 * MILLISECOND,
    MAX_DATAGRAMS_PER_ACK = 4,
};

typedef struct {
    const char *name;
    struct sockaddr_in address;
} Relay;

static Credentials credentials;
static Device device;
static Link relay_link;
static uint8_t datagram[DATAGRAM_BYTES];

// Parses NAME=IPV4:PORT. The result refers to `text`.
static Relay parse_relay(char *text) {
    char host[INET_ADDRSTRLEN], trailing;
    unsigned port;
    Relay relay = {.name = text, .address.sin_family = AF_INET};
    if (sscanf(text, "%*[^=]=%15[0-9.]:%5u%c", host, &port, &trailing) != 2 || port == 0 || port > UINT16_MAX ||
        inet_pton(AF_INET, host, &relay.address.sin_addr) != 1)
        exit_with_error("relay \"%s\" is not NAME=IPV4:PORT", text);
    relay.address.sin_port = htons((uint16_t)port);
    *strchr(text, '=') = '\0';
    return relay;
}

// A negative `input_descriptor` is ignored.
static void wait_for_data(int socket_descriptor, int input_descriptor, Microseconds deadline) {
    report_status(&device);
    Microseconds remaining = deadline - read_clock();
    int timeout_ms = (int)((MIN(MAX(remaining, 0), MAX_WAIT_TIME) + MILLISECOND - 1) / MILLISECOND);
    struct pollfd sources[] = {{.fd = socket_descriptor, .events = POLLIN}, {.fd = input_descriptor, .events = POLLIN}};
    poll(sources, 2, timeout_ms);
}

static void run_link(Link *link) {
    while (!link->close_reason) {
        char sender[MAX_SENDER_BYTES + 1];
        Serial serial;
        if (can_send_receipts(&device, link) && read_acknowledgement(sender, &serial))
            apply_entries(&device, link, sender, serial);
        Microseconds device_deadline = advance_device(&device, link, read_clock());
        Microseconds link_deadline = flush_link(link, read_clock());
        int input_descriptor = can_send_receipts(&device, link) ? get_input_descriptor() : -1;
        wait_for_data(link->socket, input_descriptor, MIN(device_deadline, link_deadline));
        for (int count = 0; count < MAX_DATAGRAMS_PER_ACK && !link->close_reason; count++) {
            ssize_t length = recv(link->socket, datagram, sizeof datagram, 0);
            if (length < 0)
                break;
            receive_packet(link, datagram, (size_t)length, read_clock());
        }
    }
    send_close(link, read_clock());
}

// Sends one request. If the relay accepts it, runs the link until it closes.
static void dial_relay(int socket_descriptor, const Relay *relay) {
    Handshake handshake;
    Writer request = MAKE_WRITER(datagram);
    start_handshake(&handshake, &credentials, relay->name, &request);
    uint32_t jitter;
    fill_random(&jitter, sizeof jitter);
    Microseconds requested_at = read_clock(), deadline = requested_at + DIAL_INTERVAL + jitter % MAX_DIAL_JITTER;
    // Without a route to the relay these calls fail, and the attempt times out.
    if (connect(socket_descriptor, (const struct sockaddr *)&relay->address, sizeof relay->address) == 0)
        send(socket_descriptor, request.data, request.length, 0);

    for (bool was_accepted = false; read_clock() < deadline;) {
        wait_for_data(socket_descriptor, -1, deadline);
        HandshakeResult result;
        ssize_t length = recv(socket_descriptor, datagram, sizeof datagram, 0);
        if (was_accepted || length < 0 || !finish_handshake(&handshake, datagram, (size_t)length, &result))
            continue;
        was_accepted = true; // A repeated reply must not start a second link with the same keys.
        relay_link = (Link){.socket = socket_descriptor,
                            .handshake = result,
                            .handler = attach_device(&device),
                            .started_at = read_clock()};
        start_credit(&relay_link.credit, result.grant, requested_at, relay_link.started_at);
        fprintf(stderr, "relay %s: link is up\n", relay->name);
        run_link(&relay_link);
        fprintf(stderr, "relay %s: link is down: %s\n", relay->name, relay_link.close_reason);
    }
}

int main(int argc, char **argv) {
    int relay_count = argc - 3;
    if (relay_count < 1 || relay_count > MAX_RELAY_COUNT) {
        fprintf(stderr, "usage: kernwick-leaf CREDENTIALS_FILE OUTPUT_DIRECTORY NAME=IPV4:PORT... (1 to %d relays)\n",
                MAX_RELAY_COUNT);
        return 2;
    }
    Relay relays[MAX_RELAY_COUNT];
    for (int index = 0; index < relay_count; index++)
        relays[index] = parse_relay(argv[3 + index]);
    setvbuf(stdout, NULL, _IOLBF, 0);
    load_credentials(&credentials, argv[1]);
    enter_output_directory(argv[2], credentials.identity);
    open_device(&device, credentials.site, relays[relay_count - 1].name);

    for (int index = 0;; index = (index + 1) % relay_count) {
        // Each attempt has a new socket, which picks up a changed local address.
        int socket_descriptor = socket(AF_INET, SOCK_DGRAM, 0);
        check_system_call(socket_descriptor, "create", "UDP socket");
        check_system_call(fcntl(socket_descriptor, F_SETFL, O_NONBLOCK), "fcntl", "UDP socket");
        dial_relay(socket_descriptor, &relays[index]);
        close(socket_descriptor);
    }
}
