#pragma once

#include <algorithm>
#include <array>
#include <cmath>

#include "punctual/core/fading_rate.hpp"
#include "punctual/mesh/frame/message.hpp"

namespace punctual::mesh {

/// Tells from the promised readings that pass a node whether its appointments have time to lend.
///
/// A plan keeps appointments for the alarm, and those may leave no clear window that holds a command. A command that
/// borrows their time costs the readings that it meets a cycle. So the time is lent only while the appointments have
/// room to catch up, and while the readings have enough cycles in hand to keep their q (journal/idle-appointments.md).
class IdleAppointments {
public:
    explicit IdleAppointments(std::size_t radios)
        : most_readings_(idle_readings_per_ms * static_cast<double>(radios)) {}

    /// The reading would still be on time if it lost `spare_cycles`, and no more.
    void on_promised_reading(Instant now, double q, std::uint8_t priority, std::int64_t spare_cycles) {
        readings_.add(now, 1);
        const double needed = needed_for(q, spare_cycles);
        for (std::size_t borrower = 0; borrower < needed_on_time_.size(); ++borrower)
            needed_on_time_[borrower].add(now, needed * (borrower > priority ? margin_over_a_lesser_valve : 1));
    }

    /// A relay is deaf while it passes a borrower on, so lesser valves yield to commands with little time in hand.
    void on_promised_command(Instant now, const Message& command, std::int64_t spare_cycles) {
        // A gateway has put a marked valve's commands one priority down.
        for (std::size_t borrower = command.priority + 2U; borrower < needed_on_time_.size(); ++borrower)
            needed_on_time_[borrower].add(now, needed_for(q_classes.at(command.q_class), spare_cycles));
    }

    [[nodiscard]] bool lend(Instant now, std::uint8_t priority) const {
        const double readings = readings_.at(now);
        return readings < most_readings_ && needed_on_time_.at(priority).at(now) <= readings + quiet_readings_per_ms;
    }

private:
    static double needed_for(double q, std::int64_t spare_cycles) {
        const double miss = std::pow(chance_of_a_setback, std::max<std::int64_t>(spare_cycles, 0) + 1);
        return miss / (1 - std::min(q, q_classes.back()));
    }

    /// That a reading loses a cycle while time is lent, with a margin for its bound.
    static constexpr double chance_of_a_setback = 0.25;
    /// With none, six marked valves of priority 3 got sensors of priority 1 marked, whose bounds barely fitted.
    static constexpr double margin_over_a_lesser_valve = 4;
    /// An alarm ends the lending within a second or so.
    static constexpr Duration memory = 3s;
    /// For each radio. They take a tenth of its time.
    static constexpr double idle_readings_per_ms = 0.2;
    /// Lets the lending start again after a node's readings have ceased.
    static constexpr double quiet_readings_per_ms = 0.0005;

    double most_readings_;
    FadingRate readings_{memory};
    /// The readings that would pay for the misses that lending may bring, by the borrower's priority.
    std::array<FadingRate, lowest_priority + 1> needed_on_time_{readings_, readings_, readings_, readings_};
};

}  // namespace punctual::mesh
