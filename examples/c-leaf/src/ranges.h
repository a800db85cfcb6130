// A bounded set of integers, for packet numbers and byte offsets.
#pragma once

#include "common.h"

enum { MAX_RANGE_COUNT = 16 };

// `end` is exclusive.
typedef struct {
    uint64_t start, end;
} Range;

// The ranges ascend, and neither overlap nor touch.
typedef struct {
    Range ranges[MAX_RANGE_COUNT];
    size_t count;
} RangeSet;

// Returns false, and changes nothing, if the set would exceed MAX_RANGE_COUNT.
bool add_range(RangeSet *set, uint64_t start, uint64_t end);
bool contains_value(const RangeSet *set, uint64_t value);
// Returns the lowest integer that is not in the set.
uint64_t get_first_missing(const RangeSet *set);
void remove_lowest_range(RangeSet *set);
