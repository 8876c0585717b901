#pragma once

#include <set>
#include <string>
#include <unordered_map>

#include "punctual/core/directory.hpp"
#include "punctual/core/few.hpp"
#include "punctual/links/history.hpp"

// Turns the gateways' survey and plan into what an engineer asks: which links are bad, why, and what rests on them.
namespace punctual::links {

/// With more, three tries miss more than one message in a hundred.
inline constexpr double most_good_loss = 0.2;
/// A link that works is not measured again, so its figures count as the present's only for this long, unless an
/// admitted flow rests on it.
inline constexpr Duration measurement_life = 10min;

/// The worst comes first. A link is `stale` if it was good when measured, and that may no longer hold.
enum class LinkState : std::uint8_t { lost, weak, stale, good };
enum class Weakness : std::uint8_t { none, signal, noise, missed_beacons };
/// What the plan makes of a neighbour.
enum class Use : std::uint8_t { parent, other_way, child, none };

std::string_view name(LinkState state);
std::string_view name(Weakness weakness);
std::string_view name(Use use);

struct ChannelFigures {
    int channel = 0;
    std::optional<int> signal_dbm;      ///< As the device hears the neighbour.
    std::optional<int> far_signal_dbm;  ///< As the neighbour hears the device.
    double loss = 0;  ///< The share of tries that signal, noise and missed beacons should cost, in the worse direction.
};

/// A link as seen from one of its ends. One that was lost and never measured has no figures.
struct Link {
    Address neighbour{};
    Use use = Use::none;
    LinkState state = LinkState::stale;
    Weakness weakness = Weakness::none;
    std::optional<Duration> lost_for;
    std::optional<Duration> age;    ///< Of the older of its two ends' measurements.
    std::optional<double> beacons;  ///< The lower share, as in `wire::HeardNeighbour`.
    std::optional<int> signal_dbm;  ///< On its best channel, in the weaker direction.
    std::optional<double> loss;     ///< On its best three channels, which are those that a plan would use.
    std::vector<ChannelFigures> channels;
};

struct Device {
    Address address{};
    wire::PlanState plan = wire::PlanState::none;
    std::string_view trouble;  ///< As in `Troubles`, or empty.
    std::vector<Address> way;  ///< Its parent, and on to a gateway.
    std::uint32_t joins = 0;
    std::optional<Duration> join_age;
    std::optional<Duration> report_age;
    Few<std::pair<int, int>, 16> noise_dbm;  ///< With its channel first.
    std::optional<Duration> noise_age;
    std::vector<Link> links;  ///< By use, and then the best first.
    /// The nearest relay without which it has no way over links that are neither weak nor lost. It is a gateway if the
    /// direct link to that is its only way.
    std::optional<Address> only_way;
    std::optional<Address> only_gateway;  ///< Where all such ways end, if at one.

    [[nodiscard]] const Link* parent_link() const;
    [[nodiscard]] std::size_t count(LinkState state) const;
    [[nodiscard]] std::size_t usable() const { return count(LinkState::good) + count(LinkState::stale); }
};

/// What a controller knows against a node's measurements: the cause of a mark, or "state_lost" for a gateway. It also
/// knows whose way up is seen to work.
class Troubles {
public:
    /// Give it each flow that is marked. Causes that say nothing of links, such as a busy relay, are ignored.
    void add_mark(Address device, std::string_view cause, std::optional<Address> blame);
    void add_lost_gateway(Address gateway) { add_mark(gateway, "state_lost", std::nullopt); }

    /// Give it each flow that is admitted, whose device is heard every few seconds and whose messages are on time.
    void add_admitted(Address device) { admitted_.insert(device); }

    [[nodiscard]] const std::set<Address>& admitted() const { return admitted_; }
    [[nodiscard]] std::string_view of(Address node) const;
    [[nodiscard]] bool is_gone(Address node) const;

private:
    std::unordered_map<Address, std::size_t> causes_;
    std::set<Address> admitted_;
};

class Diagnosis {
public:
    /// Only the nodes that the directory lists count.
    Diagnosis(const Directory& directory, Snapshot snapshot, TrueTime now, Troubles troubles);

    /// Links of a later use than `channels_up_to` have no `channels`.
    [[nodiscard]] Device device(Address address, Use channels_up_to = Use::none) const;

private:
    struct End {
        const Statement* node = nullptr;
        const wire::HeardNeighbour* hears = nullptr;  ///< The other end.
        std::optional<Duration> lost_for;
    };
    struct Pair {
        End near;
        End far;

        [[nodiscard]] std::optional<Duration> lost_for() const { return std::max(near.lost_for, far.lost_for); }
    };

    [[nodiscard]] std::optional<Duration> age(TrueTime told_at, std::optional<Duration> age_then) const;
    [[nodiscard]] Link judge(const Pair& pair) const;
    /// Gives each channel's signals, the weaker of them, and the least by which either is above its noise. Without
    /// `with_noise`, both ends have the plant's usual noise.
    void for_each_channel(const Pair& pair, bool with_noise, const auto& visit) const;
    void add_figures(Link& link, const Pair& pair, bool with_noise) const;
    void pair_up();
    void find_changed_nodes(const Directory& directory);
    void find_only_ways(const Directory& directory);

    Snapshot snapshot_;
    TrueTime now_;
    Troubles troubles_;
    int usual_noise_dbm_ = 0;
    std::set<std::pair<Address, Address>> in_use_;          ///< The hops of admitted flows' ways up, from either end.
    std::unordered_map<Address, std::vector<Pair>> pairs_;  ///< By their near end.
    /// Since each node last lost a link, unless the other end explains that. Its earlier measurements are stale.
    std::unordered_map<Address, Duration> changed_ago_;
    std::unordered_map<Address, Address> only_ways_;
    std::unordered_map<Address, Address> only_gateways_;
};

/// Every field device, those in most need of attention first. Only the links to their parents have channels.
std::vector<Device> worst_first(const Directory& directory, const Diagnosis& diagnosis);

}  // namespace punctual::links
