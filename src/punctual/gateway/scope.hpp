#pragma once

#include <algorithm>
#include <vector>

#include "punctual/core/directory.hpp"
#include "punctual/core/permit.hpp"
#include "punctual/wire/number_set.hpp"

namespace punctual {

/// The flows that one client may read or command, by one version of the lists.
class Scope {
public:
    /// The whole plant.
    Scope() = default;
    /// A removed flow goes by its name and its last loop.
    Scope(const Permit& permit, const Directory& lists);

    [[nodiscard]] bool is_limited() const { return flows_.has_value(); }
    [[nodiscard]] bool has(FlowId flow) const { return !flows_ || flows_->contains(number(flow)); }
    /// Also true for a flow that has just left it, whose controller has yet to write that it has closed it.
    [[nodiscard]] bool had_lately(FlowId flow) const {
        return has(flow) || (ticks_to_close_ > 0 && former_.contains(number(flow)));
    }
    /// For new lists.
    void change_to(Scope next);
    /// Call it at each beat.
    void tick() { ticks_to_close_ = std::max(ticks_to_close_ - 1, 0); }
    /// Nothing stands for all, both in what it takes and in what it returns.
    [[nodiscard]] std::optional<NumberSet> among(std::optional<NumberSet> flows) const;

    /// Erases the items whose `flow` is outside it.
    template <class Item>
    void keep(std::vector<Item>& items) const {
        if (flows_) std::erase_if(items, [this](const Item& item) { return !has(item.flow); });
    }
    /// The lists as the client is shown them: a plant that has all the devices, and no other flows than these.
    [[nodiscard]] Directory part_of(Directory lists) const;

private:
    std::optional<NumberSet> flows_;
    NumberSet former_;
    int ticks_to_close_ = 0;
};

}  // namespace punctual
