// The lines that the leaf exchanges with the device's application on standard input and output.
#pragma once

#include "device.h"

// Prints the lines `fresh` and `zones` if their deadline or the zone state has changed.
void report_status(const Device *device);

// Returns whether a complete line with the name of a handled file or zone state has arrived. It does not block.
bool read_acknowledgement(char sender[MAX_SENDER_BYTES + 1], Serial *serial);
