#include "punctual/live/provisioning/certificates_end.hpp"

#include <sstream>

#include "punctual/client/access.hpp"
#include "punctual/live/provisioning/outside_records.hpp"
#include "punctual/net/credential.hpp"
#include "punctual/net/machine_clock.hpp"

namespace punctual::live {
namespace {

constexpr UtcTime endless{std::chrono::years{1000}};  // Those from before 0.3.0 hold until 9999.

/// In microseconds since 1970.
constexpr std::string_view end_note = "certificates.end";

/// The next answer of a gateway mends a damaged note.
UtcTime noted_end(const StateFolder& state) {
    Duration::rep count = 0;
    if (const Path file = recorded_note(state, end_note); exists(file))
        std::istringstream(net::read_file(file)) >> count;
    return UtcTime{Duration{count}};
}

}  // namespace

void note_certificates_end(const StateFolder& state, UtcTime end) {
    write_recorded_note(state, end_note, std::to_string(end.time_since_epoch().count()) + '\n');
}

Duration life_of_new_certificate(const StateFolder& state) {
    const Path first = state.air() / client::credential_file;
    const UtcTime own = exists(first) ? net::facts_of(net::Credential{net::read_file(first)}).expires : endless;
    const UtcTime end = std::max(own, noted_end(state));
    return end < endless ? end - net::utc_now() : net::certificate_life;
}

bool has_missed_renewal(const StateFolder& state, UtcTime end) {
    // The certificates of one renewal end moments apart.
    constexpr Duration same_renewal = 1h;
    const UtcTime noted = noted_end(state);
    const bool is_behind = end <= net::utc_now() || (end + same_renewal < noted && noted < endless);
    return is_behind && life_of_new_certificate(state) > 0s;
}

}  // namespace punctual::live
