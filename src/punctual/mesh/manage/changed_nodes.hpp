#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "punctual/core/ids.hpp"
#include "punctual/core/time.hpp"

namespace punctual::mesh {

/// When a gateway last learnt something of each node. Whoever had all its knowledge at some time needs only the rest.
class ChangedNodes {
public:
    struct Saved {
        struct Change {
            Address node{};
            Instant at;

            static auto fields(auto& self) { return std::tie(self.node, self.at); }
        };

        Instant from;
        std::vector<Change> changes;

        static auto fields(auto& self) { return std::tie(self.from, self.changes); }
    };

    explicit ChangedNodes(Instant now) : from_(now) {}

    void add(Instant now, Address node) { changed_at_[node] = now; }

    /// In order. Nothing if its record begins later.
    [[nodiscard]] std::optional<std::vector<Address>> since(Instant time) const {
        if (time < from_) return std::nullopt;
        std::vector<Address> nodes;
        for (const Saved::Change& change : save(time).changes) nodes.push_back(change.node);
        return nodes;
    }

    [[nodiscard]] Saved save(Instant since) const {
        Saved saved{from_};
        for (const auto& [node, at] : changed_at_) {
            if (at >= since) saved.changes.push_back({node, at});
        }
        return saved;
    }

    void resume(const Saved& saved) {
        from_ = saved.from;
        for (const auto& [node, at] : saved.changes) changed_at_[node] = std::max(changed_at_[node], at);
    }

private:
    Instant from_;
    std::map<Address, Instant> changed_at_;
};

}  // namespace punctual::mesh
