#include "ranges.h"

#include <string.h>

bool add_range(RangeSet *set, uint64_t start, uint64_t end) {
    if (start >= end)
        return true;
    size_t first = 0;
    while (first < set->count && set->ranges[first].end < start)
        first++;
    size_t next = first;
    for (; next < set->count && set->ranges[next].start <= end; next++) {
        start = MIN(start, set->ranges[next].start);
        end = MAX(end, set->ranges[next].end);
    }
    size_t new_count = set->count - (next - first) + 1;
    if (new_count > MAX_RANGE_COUNT)
        return false;
    memmove(set->ranges + first + 1, set->ranges + next, (set->count - next) * sizeof(Range));
    set->ranges[first] = (Range){start, end};
    set->count = new_count;
    return true;
}

bool contains_value(const RangeSet *set, uint64_t value) {
    for (size_t index = 0; index < set->count; index++)
        if (set->ranges[index].start <= value && value < set->ranges[index].end)
            return true;
    return false;
}

uint64_t get_first_missing(const RangeSet *set) {
    return contains_value(set, 0) ? set->ranges[0].end : 0;
}

void remove_lowest_range(RangeSet *set) {
    memmove(set->ranges, set->ranges + 1, --set->count * sizeof(Range));
}
