#pragma once

#include <set>
#include <string>
#include <vector>

#include "punctual/gateway/batch_log.hpp"

namespace punctual {

/// The form in which names are compared: letter case and spaces at the ends make no difference.
std::string revoked_name(const std::string& name);

/// The names of the clients to turn away. The set only grows, so gateways agree by telling each other all of theirs.
class Revocations {
public:
    Revocations(const Notes& notes, BatchLog& log);

    /// Returns whether any was new. They then go to the disk.
    bool add(const std::vector<std::string>& names);
    [[nodiscard]] bool has(const std::string& client) const { return names_.contains(revoked_name(client)); }
    [[nodiscard]] std::vector<std::string> all() const { return {names_.begin(), names_.end()}; }

private:
    BatchLog& log_;
    std::set<std::string> names_;
};

}  // namespace punctual
