#include "punctual/live/provisioning/certificates_end.hpp"

#include <sstream>

#include "punctual/client/access.hpp"
#include "punctual/net/credential.hpp"
#include "punctual/net/machine_clock.hpp"

namespace punctual::live {
namespace {

/// In microseconds since 1970.
Path note_file(const StateFolder& state) { return state.root / "certificates.end"; }

/// The next answer of a gateway mends a damaged note.
UtcTime noted_end(const StateFolder& state) {
    Duration::rep count = 0;
    if (exists(note_file(state))) std::istringstream(net::read_file(note_file(state))) >> count;
    return UtcTime{Duration{count}};
}

}  // namespace

void note_certificates_end(const StateFolder& state, UtcTime end) {
    if (noted_end(state) != end)
        net::write_private_file(note_file(state), std::to_string(end.time_since_epoch().count()) + '\n');
}

Duration life_of_new_certificate(const StateFolder& state) {
    constexpr UtcTime endless{std::chrono::years{1000}};  // Those from before 0.3.0 hold until 9999.
    const Path first = state.air() / client::credential_file;
    const UtcTime own = exists(first) ? net::facts_of(net::Credential{net::read_file(first)}).expires : endless;
    const UtcTime end = std::max(own, noted_end(state));
    return end < endless ? end - net::utc_now() : net::certificate_life;
}

}  // namespace punctual::live
