// The state messages of the site's zones. Each has the whole state, so only the latest one is kept.
#pragma once

#include "claims.h"
#include "files.h"

#include <stdio.h>

#define ZONE_STATE_PATH STATE_DIRECTORY "/zones"

typedef struct {
    char sender[MAX_SENDER_BYTES + 1];
    // The last state that was delivered since this start, or zero.
    Serial serial;
    // A later state was skipped or refused, so further zones may be closed.
    bool is_outdated;
} ZoneState;

// Returns false if the file is not a state message. It writes the closed zones, separated by commas, to
// `closed_output` unless that is NULL. It uses constant memory. `max_staleness` is 0 while the site is held.
bool parse_zone_state(const char *path, Microseconds *max_staleness, FILE *closed_output);
