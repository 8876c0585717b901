#pragma once

#include "punctual/core/random.hpp"
#include "punctual/mesh/old/link/link_estimate.hpp"
#include "punctual/radio/radio.hpp"

namespace punctual::mesh::old {

/// How one radio competes for the air: its backoff, busy threshold and power.
class Contention {
public:
    explicit Contention(const Hardware& hardware)
        : sensitivity_dbm_(hardware.sensitivity_dbm), most_power_dbm_(hardware.tx_power_dbm) {}

    /// Keeps the busy threshold over this much noise. True if that raises it.
    bool set_noise(double dbm);
    [[nodiscard]] Csma csma(bool is_command) const;
    /// For a frame of messages. Others go at full power, because their receivers measure the link by them.
    [[nodiscard]] float power_dbm(Instant now, const LinkEstimate& link) const;
    [[nodiscard]] float full_power_dbm() const { return static_cast<float>(most_power_dbm_); }
    /// How long readings wait after the last outcome, if it was a failure. The radio listens meanwhile.
    [[nodiscard]] Duration rest(Random& random) const;
    void on_outcome(TransmitResult::Outcome outcome);

private:
    [[nodiscard]] double quiet_busy_dbm() const;

    double sensitivity_dbm_;
    double most_power_dbm_;
    double noise_allowance_db_ = 0;
    int found_busy_ = 0;
    int unanswered_ = 0;
};

}  // namespace punctual::mesh::old
