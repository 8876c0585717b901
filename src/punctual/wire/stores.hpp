#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "punctual/wire/core_fields.hpp"

// What gateways and controllers tell each other about stores. gateway/store_table.hpp has the rules.
namespace punctual::wire {

/// From `from` to `to`, both included.
struct TimeSpan {
    UtcTime from;
    UtcTime to;

    [[nodiscard]] bool overlaps(const TimeSpan& other) const { return from <= other.to && other.from <= to; }
    [[nodiscard]] TimeSpan joined(const TimeSpan& other) const {
        return {std::min(from, other.from), std::max(to, other.to)};
    }
    auto operator<=>(const TimeSpan&) const = default;
    static auto fields(auto& self) { return std::tie(self.from, self.to); }
};

/// Random. A store has one id for as long as it has all that it ever synced.
enum class StoreId : std::uint64_t {};

/// How far a store had come. Whoever has seen a mark can show that the store has gone back behind it.
struct StoreMark {
    StoreId store{};
    std::uint64_t start = 0;     ///< Counts the starts on this disk.
    std::uint64_t progress = 0;  ///< See `BatchLog::progress`.
    std::uint64_t life = 0;      ///< Tells that start from one of the same number after a rollback.
    Address address{};

    auto operator<=>(const StoreMark&) const = default;
    static auto fields(auto& self) { return std::tie(self.store, self.start, self.progress, self.life, self.address); }
};

/// Each mark that a client hands back can add a record to the table for good, so only this many count.
inline constexpr int most_marks_of_a_gateway = 2;

struct DatedMark {
    StoreMark mark;
    UtcTime date;  ///< When it was seen, by the gateways' time of day.

    bool operator==(const DatedMark&) const = default;
    static auto fields(auto& self) { return std::tie(self.mark, self.date); }
};

/// What a client has seen of the stores. It keeps this in its folder, so that it is still a witness after a restart.
struct StoresSeen {
    std::vector<DatedMark> marks;
    Duration largest_step{};  ///< Of the time of day by which they dated rows.

    bool operator==(const StoresSeen&) const = default;
    static auto fields(auto& self) { return std::tie(self.marks, self.largest_step); }
};

/// Rows that a store could not have copied when another went, because they were damaged.
struct DamagedRows {
    StoreId holder{};
    TimeSpan times;
    bool mended = false;  ///< They have been read or fetched again, and copied.

    bool operator==(const DamagedRows&) const = default;
    static auto fields(auto& self) { return std::tie(self.holder, self.times, self.mended); }
};

/// A store that is lost, damaged, put back or taken off the lists.
struct GoneStore {
    enum class State : std::uint8_t {
        open,      ///< Some rows that it held may have only one copy.
        settled,   ///< Every other store has had its rows copied since, or is in `lost_with`.
        returned,  ///< Its disk came back whole, so it took nothing away.
    };

    TimeSpan span;  ///< The times at which it stored what is gone with it.
    State state = State::open;
    /// While it is open, the stores whose every row has had a second copy since it went. In order.
    std::vector<StoreId> copied;
    /// The stores that went too before their rows were copied. In order.
    std::vector<StoreId> lost_with;
    std::vector<DamagedRows> damaged;  ///< In order of holder.
    std::optional<StoreMark> last_seen;
    bool unlisted = false;  ///< It went because its gateway was taken out of the lists.

    bool operator==(const GoneStore&) const = default;
    static auto fields(auto& self) {
        return std::tie(self.span, self.state, self.copied, self.lost_with, self.damaged, self.last_seen,
                        self.unlisted);
    }
};

struct StoreRecord {
    StoreId id{};
    Address address{};
    std::string name;             ///< Its gateway's, for messages.
    std::uint64_t listed_in = 0;  ///< A version of the lists that has the address. Earlier lists need not.
    std::optional<GoneStore> gone;

    bool operator==(const StoreRecord&) const = default;
    static auto fields(auto& self) { return std::tie(self.id, self.address, self.name, self.listed_in, self.gone); }
};

/// Every store that a plant has had. Each field only grows, so any two tables merge without a leader.
struct StoreTable {
    std::vector<StoreRecord> stores;  ///< In order of id.
    /// It goes back to the plant's founding, or to the stores of an earlier release.
    bool founded = false;
    /// The losses that earlier releases had on record. In order.
    std::vector<TimeSpan> adopted_losses;

    /// Ask this of a decoded value before anything else.
    [[nodiscard]] bool well_formed() const {
        return std::ranges::adjacent_find(stores, std::greater_equal{}, &StoreRecord::id) == stores.end();
    }
    bool operator==(const StoreTable&) const = default;
    static auto fields(auto& self) { return std::tie(self.stores, self.founded, self.adopted_losses); }
};

/// A gateway that may have the only copies of some rows.
struct SoleHolder {
    Address gateway{};
    std::string gone;  ///< The name of the gateway whose store had the other copies.

    bool operator==(const SoleHolder&) const = default;
    static auto fields(auto& self) { return std::tie(self.gateway, self.gone); }
};

}  // namespace punctual::wire

template <>
inline constexpr punctual::wire::GoneStore::State punctual::last_value<punctual::wire::GoneStore::State> =
    wire::GoneStore::State::returned;
template <>
inline constexpr std::optional<punctual::wire::GoneStore::State>
    punctual::unknown_value<punctual::wire::GoneStore::State> = wire::GoneStore::State::open;
