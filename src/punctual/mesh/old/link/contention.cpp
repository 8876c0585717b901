#include "punctual/mesh/old/link/contention.hpp"

#include <algorithm>
#include <cmath>

namespace punctual::mesh::old {
namespace {

constexpr double rest_ms = 1;
constexpr double busy_rest_ms = 2.75;
constexpr double rest_growth = 1.5;
constexpr double first_exponent = 2;
constexpr double retry_exponent = 3;
constexpr double command_exponent = 0;
/// The least that IEEE 802.15.4 allows for it.
constexpr double most_exponent = 3;
/// Few, so that the host soon gets to choose again.
constexpr double most_backoffs = 1;
constexpr double lowest_busy_dbm = -95;
constexpr double over_noise_db = 6;
/// IEEE 802.15.4 allows a threshold of -75 dBm.
constexpr double most_allowance_db = 20;
/// A channel that is always busy is jammed, and waiting for it helps nobody.
constexpr double patience_in_tries = 6;
constexpr double impatience_db = 3;
constexpr double wanted_margin_db = 24;

}  // namespace

double Contention::quiet_busy_dbm() const { return std::max(lowest_busy_dbm, sensitivity_dbm_ + 2); }

bool Contention::set_noise(double dbm) {
    noise_allowance_db_ =
        dbm > quiet_busy_dbm() ? std::min(dbm + over_noise_db - quiet_busy_dbm(), most_allowance_db) : 0;
    return noise_allowance_db_ > 0;
}

Csma Contention::csma(bool is_command) const {
    const double exponent = is_command ? command_exponent : unanswered_ > 0 ? retry_exponent : first_exponent;
    const double busy_dbm =
        quiet_busy_dbm() + noise_allowance_db_ + impatience_db * std::max(0.0, found_busy_ - patience_in_tries);
    return {.min_exponent = static_cast<std::uint8_t>(exponent),
            .max_exponent = static_cast<std::uint8_t>(std::max(exponent, most_exponent)),
            .backoffs = static_cast<std::uint8_t>(is_command ? 0 : most_backoffs),
            .busy_dbm = static_cast<float>(busy_dbm),
            .listen_meanwhile = true};
}

float Contention::power_dbm(Instant now, const LinkEstimate& link) const {
    const double spare_db = link.failures() > 0 ? 0 : link.safe_margin_db(now) - wanted_margin_db;
    return static_cast<float>(most_power_dbm_ - std::max(0.0, spare_db));
}

Duration Contention::rest(Random& random) const {
    const double longest =
        found_busy_ > 0 ? busy_rest_ms : rest_ms * std::pow(rest_growth, std::min(unanswered_ - 1, 3));
    return from_ms(longest * random.uniform());
}

void Contention::on_outcome(TransmitResult::Outcome outcome) {
    using enum TransmitResult::Outcome;
    found_busy_ = outcome == channel_busy ? found_busy_ + 1 : 0;
    if (outcome != channel_busy) unanswered_ = outcome == no_ack ? unanswered_ + 1 : 0;
}

}  // namespace punctual::mesh::old
