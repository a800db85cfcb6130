// Replaces main. Passes three packets to a leaf whose periodic poll is not due, and prints for each whether the leaf polls.
#include "../src/device.h"

#include <stdio.h>

static Device device;
static Link relay_link;

static bool accept_message(void *context, Slice message, Microseconds now) {
    (void)context, (void)message, (void)now;
    return true;
}

static void receive_frames(uint32_t number, const uint8_t *frames, size_t length) {
    uint8_t buffer[DATAGRAM_BYTES];
    Writer packet = MAKE_WRITER(buffer);
    write_u8(&packet, DATAGRAM_PACKET);
    write_u32(&packet, relay_link.handshake.local_id);
    write_u32(&packet, number);
    write_fixed(&packet, frames, length);
    encrypt_in_place(relay_link.handshake.receive_key, number, (Slice){buffer, PACKET_HEADER_BYTES},
                     buffer + PACKET_HEADER_BYTES, length);
    receive_packet(&relay_link, buffer, packet.length + TAG_BYTES, MILLISECOND);
    relay_link.note_length = 0;
    advance_device(&device, &relay_link, MILLISECOND);
    printf("%s\n", relay_link.close_reason ? relay_link.close_reason : relay_link.note_length > 0 ? "poll" : "none");
}

int __wrap_main(void) {
    relay_link.handler.handle_message = accept_message;
    receive_frames(0, (const uint8_t[]){FRAME_PING}, 1);
    receive_frames(1, (const uint8_t[]){FRAME_PING, FRAME_NOTE, 1, 0}, 4);
    receive_frames(2, (const uint8_t[]){FRAME_BLOCKED}, 1);
    return 0;
}
