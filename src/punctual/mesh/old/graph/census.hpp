#pragma once

#include <map>
#include <set>

#include "punctual/core/directory.hpp"

namespace punctual::mesh::old {

/// What the devices in earshot of a gateway that does not serve have last said of their ways up. One that finds a way
/// announces it once, and one that has none keeps asking.
class Census {
public:
    void set_directory(const Directory& directory);
    /// Forgets all, and counts only while the gateway does not serve.
    void set_serving(bool serving);
    void on_hello(Instant now, Address sender, bool has_way);

    /// Whether more have said that they have no way, at `since` or later, than have found one.
    [[nodiscard]] bool is_stranded(Instant since) const;

private:
    struct Word {
        Instant at;
        bool has_way = false;
    };

    bool serving_ = false;
    std::set<Address> gateways_;
    std::map<Address, Word> words_;
};

}  // namespace punctual::mesh::old
