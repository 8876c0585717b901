#include "punctual/controller/standby/saved_budget.hpp"

namespace punctual::control {
namespace {

// Far more than a flow can send, and little enough to add up.
constexpr std::uint64_t most_judged = std::uint64_t{1} << 44;

struct OldAccount : Account {
    static auto fields(auto& self) {
        return std::tie(self.writer, self.stamp, self.miss_ages, self.if_cut_off, self.if_stopped, self.later);
    }
};

/// It has one account, into which each writer took its predecessors' misses.
struct Format3 {
    std::uint8_t version = 3;
    OldAccount own;
    std::uint16_t left_open = 0;
    std::uint64_t messages = 0;
    std::uint64_t misses = 0;

    static auto fields(auto& self) {
        return std::tie(self.version, self.own.writer, self.own.miss_ages, self.own.if_cut_off, self.left_open,
                        self.messages, self.misses);
    }
};

/// Only a valve has `others`.
struct Format4 {
    std::uint8_t version = 4;
    OldAccount own;
    std::vector<OldAccount> others;
    /// For a sensor, `if_cut_off` of the primary in whose place a standby wrote.
    std::uint16_t left_open = 0;
    std::uint64_t messages = 0;
    std::uint64_t misses = 0;
    std::uint32_t debt = 0;
    Duration trial{};

    static auto fields(auto& self) {
        return std::tie(self.version, self.own, self.others, self.left_open, self.messages, self.misses, self.debt,
                        self.trial);
    }
};

bool is_sane(const auto& tally) { return tally.misses <= tally.messages && tally.messages < most_judged; }

template <class Format>
std::optional<Format> read_as(const wire::Checkpoint& checkpoint) {
    Format read;
    codec::Decoder decoder(view(checkpoint.state));
    decoder.take(read);
    return decoder.ok() && read.version == Format{}.version && is_sane(read) ? std::optional(read) : std::nullopt;
}

std::optional<Format4> read_old(const wire::Checkpoint& checkpoint) {
    std::optional<Format3> old = read_as<Format3>(checkpoint);
    if (!old) return read_as<Format4>(checkpoint);
    // Under one name, a later one takes the place of an earlier, and no miss counts twice.
    old->own.writer = 0;
    old->own.stamp = checkpoint.next_serial;
    old->own.if_stopped = old->own.if_cut_off;
    return Format4{.own = old->own, .left_open = old->left_open, .messages = old->messages, .misses = old->misses};
}

}  // namespace

std::optional<SavedBudget> saved_in(const wire::Checkpoint& checkpoint) {
    if (std::optional<SavedBudget> saved = read_as<SavedBudget>(checkpoint))
        return std::ranges::all_of(saved->stretches, is_sane<SavedStretch>) ? std::move(saved) : std::nullopt;
    const std::optional<Format4> old = read_old(checkpoint);
    if (!old) return std::nullopt;
    SavedBudget saved{.own = static_cast<const Account&>(old->own),
                      .others = {old->others.begin(), old->others.end()},
                      .messages = old->messages,
                      .misses = old->misses,
                      .debt = old->debt,
                      .trial = old->trial};
    saved.own.counted_to = saved.own.open_from = checkpoint.next_serial;
    if (old->left_open > 0) {
        Account& primarys = saved.others.emplace_back(saved.own);
        primarys.writer = ~primarys.writer;
        primarys.if_cut_off = primarys.if_stopped = old->left_open;
    }
    return saved;
}

std::int64_t sent_between(Serial from, std::optional<Serial> until) {
    return until > from && *until / serial_block == from / serial_block ? static_cast<std::int64_t>(*until - from) : 0;
}

}  // namespace punctual::control
