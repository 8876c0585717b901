#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <functional>
#include <span>
#include <utility>

#include "punctual/core/directory.hpp"

namespace punctual {

constexpr std::size_t majority_of(std::size_t gateways) { return gateways / 2 + 1; }
/// Any so many have a gateway in common with every majority.
constexpr std::size_t read_quorum_of(std::size_t gateways) { return gateways + 1 - majority_of(gateways); }

/// Which sets of a plant's gateways are enough to confirm something, and which to learn of all that was confirmed.
///
/// While a gateway is gaining or losing its vote, the quorum is *joint*: a set must be enough both with that gateway
/// and without it. Each set is given as a test of addresses.
class Quorum {
public:
    Quorum() = default;
    explicit Quorum(const Directory& directory);

    [[nodiscard]] std::span<const Address> voters() const { return voters_; }
    [[nodiscard]] bool has_vote(Address gateway) const { return std::ranges::count(voters_, gateway) > 0; }
    [[nodiscard]] bool is_joint() const { return is_joint_; }
    /// Any so many of the voters are a majority.
    [[nodiscard]] std::size_t sure_majority() const { return majority_of(settled().size()) + (is_joint_ ? 1 : 0); }

    [[nodiscard]] bool is_majority(const auto& has) const {
        return reaches(majority_of, voters(), has) && reaches(majority_of, settled(), has);
    }
    /// Whether it is a majority by these lists, or by those of the stage before or after.
    [[nodiscard]] bool may_be_majority(const auto& has) const {
        return reaches(majority_of, voters(), has) || reaches(majority_of, settled(), has);
    }
    [[nodiscard]] bool meets_every_majority(const auto& has) const {
        return reaches(read_quorum_of, voters(), has) && reaches(read_quorum_of, settled(), has);
    }

    /// The highest value such that the gateways with as much are a majority. Nothing if there are no voters.
    [[nodiscard]] auto reached_by_majority(const auto& value_of) const {
        return std::min(reached(majority_of, voters(), value_of), reached(majority_of, settled(), value_of));
    }
    /// The same for a set that meets every majority.
    [[nodiscard]] auto reached_by_read_quorum(const auto& value_of) const {
        return std::min(reached(read_quorum_of, voters(), value_of), reached(read_quorum_of, settled(), value_of));
    }

    bool operator==(const Quorum&) const = default;

private:
    using Rule = std::size_t (*)(std::size_t gateways);

    [[nodiscard]] std::span<const Address> settled() const {
        return voters().first(voters_.size() - (is_joint_ ? 1 : 0));
    }
    static bool reaches(Rule needed, std::span<const Address> among, const auto& has) {
        return std::cmp_greater_equal(std::ranges::count_if(among, has), needed(among.size()));
    }
    template <class ValueOf, class Value = std::invoke_result_t<ValueOf, Address>>
    static std::optional<Value> reached(Rule needed, std::span<const Address> among, const ValueOf& value_of) {
        if (among.empty()) return std::nullopt;
        boost::container::small_vector<Value, 64> values(among.size());
        std::ranges::transform(among, values.begin(), value_of);
        const auto last = values.begin() + static_cast<std::ptrdiff_t>(needed(among.size()) - 1);
        std::nth_element(values.begin(), last, values.end(), std::greater{});
        return *last;
    }

    std::vector<Address> voters_;  ///< If it is joint, the gateway that changes is the last.
    bool is_joint_ = false;
};

}  // namespace punctual
