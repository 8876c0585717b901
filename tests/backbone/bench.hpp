#pragma once

#include <gtest/gtest.h>

#include "mesh/fakes.hpp"
#include "punctual/mesh/old/access/calendar.hpp"

namespace punctual::mesh::old {

/// A node with two radios, whose cycle begins at `start`.
class CalendarBench : public testing::Test {
protected:
    static constexpr CycleName cycle_name = 7;

    CalendarBench() { calendar.clock().lead(start, cycle_name); }

    [[nodiscard]] Instant at(double tick) const { return start + scaled(calendar.clock().tick(), tick); }
    [[nodiscard]] int tick_at(Instant instant) const {
        return static_cast<int>((instant - start) / calendar.clock().tick());
    }

    Calendar calendar{Hardware{}, 2};
    Random random{1};
};

}  // namespace punctual::mesh::old
