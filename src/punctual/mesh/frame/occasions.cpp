#include "punctual/mesh/frame/occasions.hpp"

#include "punctual/mesh/frame/proof_body.hpp"

namespace punctual::mesh {
namespace {

static_assert((ProofBody::bare_beats - 1) * Occasions::step >= notice_life + 2 * Occasions::slack,
              "a beat tells apart all the steps in which a proof that is still alive can have been sent");

std::uint32_t step_at(const std::optional<ClockMapping>& time, Instant instant) {
    using Steps = std::chrono::duration<std::int64_t, std::ratio<Occasions::step / 1ms, 1000>>;
    const NetworkTime network = time.value_or(ClockMapping{}).to_network(instant);
    return static_cast<std::uint32_t>(std::chrono::floor<Steps>(network.time_since_epoch()).count());
}

}  // namespace

std::uint8_t Occasions::beat_at(Instant sent) const { return step_at(time, sent) % ProofBody::bare_beats; }

Occasion Occasions::of_proof(ByteView payload, Instant expires) const {
    if (!time || payload.empty()) return {};
    const std::uint32_t earliest = step_at(time, expires - notice_life - slack);
    return Occasion{epoch + earliest + (payload.front() - earliest) % ProofBody::bare_beats};
}

Few<Occasion, 4> Occasions::of_arrived_command(Instant expires) const {
    if (!time || hop_keys.empty()) return {Occasion{}};
    // Each hop may have taken a little more time off than had passed.
    const std::uint32_t likeliest = step_at(time, expires);
    const std::uint32_t other = step_at(time, expires - slack) == likeliest ? likeliest + 1 : likeliest - 1;
    Few<Occasion, 4> all;
    for (const std::uint32_t key : hop_keys) all.insert(all.end(), {Occasion{key + likeliest}, Occasion{key + other}});
    return all;
}

}  // namespace punctual::mesh
