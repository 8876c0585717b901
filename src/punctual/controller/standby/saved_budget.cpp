#include "punctual/controller/standby/saved_budget.hpp"

namespace punctual::control {
namespace {

// Far more than a flow can send, and little enough to add up.
constexpr std::uint64_t most_judged = std::uint64_t{1} << 44;

}  // namespace

std::optional<SavedBudget> saved_in(const wire::Checkpoint& checkpoint) {
    SavedBudget saved;
    codec::Decoder decoder(view(checkpoint.state));
    decoder.take(saved);
    const bool sane = saved.misses <= saved.messages && saved.messages < most_judged;
    if (!decoder.ok() || saved.version != SavedBudget::current_version || !sane) return std::nullopt;
    return saved;
}

std::int64_t sent_between(Serial from, std::optional<Serial> until) {
    return until > from && *until / serial_block == from / serial_block ? static_cast<std::int64_t>(*until - from) : 0;
}

}  // namespace punctual::control
