#pragma once

#include <map>

#include "loops/pid.hpp"
#include "punctual/controller/control_port.hpp"

namespace loops {

/// Holds the pressure of every loop of a plant. It uses the public port alone, so it is the same
/// in the simulator and live. Call `on_wakeup` whenever `next_wakeup` has come.
class LoopController final : private punctual::ControlListener {
public:
    struct Loop {
        std::vector<punctual::FlowSpec> valves;
        punctual::Duration period = punctual::Duration::max();  ///< Its fastest valve's.
        punctual::Instant due = punctual::never;
        Pid pid;
        /// The newest reading of any of its sensors, which all measure the same pressure.
        double pressure = 0;
        punctual::Instant sampled = punctual::Instant::min();
        punctual::Instant trusted_until = punctual::Instant::min();
    };

    /// Opens the loops' flows, now and as they are added.
    explicit LoopController(punctual::ControlPort& port);

    [[nodiscard]] punctual::Instant next_wakeup() const;
    void on_wakeup(punctual::Instant now);
    [[nodiscard]] const std::map<std::string, Loop>& loops() const { return loops_; }

private:
    struct Sensor {
        Loop* loop;
        punctual::Duration life;
    };

    void on_reading(const punctual::Reading& reading) override;
    void on_charge(const punctual::ChargeChange& change) override;
    void on_directory(const punctual::Directory& directory) override;
    void command(Loop& loop, punctual::Instant now);

    punctual::ControlPort& port_;
    std::map<std::string, Loop> loops_;
    std::map<punctual::FlowId, Sensor> sensors_;
};

}  // namespace loops
