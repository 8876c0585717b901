#include "punctual/controller/standby/saved_budget.hpp"

#include "punctual/migration/checkpoints.hpp"

namespace punctual::control {
namespace {

// Far more than a flow can send, and little enough to add up.
constexpr std::uint64_t most_judged = std::uint64_t{1} << 44;

bool is_sane(const auto& tally) { return tally.misses <= tally.messages && tally.messages < most_judged; }

}  // namespace

std::optional<SavedBudget> saved_in(const wire::Checkpoint& checkpoint) {
    std::optional<SavedBudget> saved = read_as<SavedBudget>(checkpoint);
    if (!saved) saved = read_earlier_format(checkpoint);
    if (!saved || !is_sane(*saved)) return std::nullopt;
    return std::ranges::all_of(saved->stretches, is_sane<SavedStretch>) ? std::move(saved) : std::nullopt;
}

std::int64_t sent_between(Serial from, std::optional<Serial> until) {
    return until > from && *until / serial_block == from / serial_block ? static_cast<std::int64_t>(*until - from) : 0;
}

}  // namespace punctual::control
