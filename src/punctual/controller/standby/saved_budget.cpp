#include "punctual/controller/standby/saved_budget.hpp"

namespace punctual::control {
namespace {

// Far more than a flow can send, and little enough to add up.
constexpr std::uint64_t most_judged = std::uint64_t{1} << 44;

/// It has one account, into which each writer took its predecessors' misses.
struct Format3 {
    std::uint8_t version = 3;
    Account all;
    std::uint16_t left_open = 0;
    std::uint64_t messages = 0;
    std::uint64_t misses = 0;

    static auto fields(auto& self) {
        return std::tie(self.version, self.all.writer, self.all.miss_ages, self.all.if_cut_off, self.left_open,
                        self.messages, self.misses);
    }
};

template <class Format>
std::optional<Format> read_as(const wire::Checkpoint& checkpoint) {
    Format read;
    codec::Decoder decoder(view(checkpoint.state));
    decoder.take(read);
    const bool sane = read.misses <= read.messages && read.messages < most_judged;
    return decoder.ok() && read.version == Format{}.version && sane ? std::optional(read) : std::nullopt;
}

}  // namespace

std::optional<SavedBudget> saved_in(const wire::Checkpoint& checkpoint) {
    const std::optional<Format3> old = read_as<Format3>(checkpoint);
    if (!old) return read_as<SavedBudget>(checkpoint);
    // Under one name, a later one takes the place of an earlier, and no miss counts twice.
    return SavedBudget{.own = {.stamp = checkpoint.next_serial,
                               .miss_ages = old->all.miss_ages,
                               .if_cut_off = old->all.if_cut_off,
                               .if_stopped = old->all.if_cut_off},
                       .left_open = old->left_open,
                       .messages = old->messages,
                       .misses = old->misses};
}

std::int64_t sent_between(Serial from, std::optional<Serial> until) {
    return until > from && *until / serial_block == from / serial_block ? static_cast<std::int64_t>(*until - from) : 0;
}

}  // namespace punctual::control
