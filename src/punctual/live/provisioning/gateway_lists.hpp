#pragma once

#include <map>
#include <set>

#include "punctual/core/quorum.hpp"
#include "punctual/wire/administration.hpp"

namespace punctual::live {

/// A `Quorum`, for those who know gateways by their names.
struct Voters {
    explicit Voters(const Directory& directory);

    Quorum quorum;
    std::map<Address, std::string> names;

    bool operator==(const Voters&) const = default;
};

/// What the gateways that have been read know between them.
class GatewayLists {
public:
    void add(const std::string& gateway, wire::Lists lists);

    /// The newest, with the past of all. Its version is 0 if none had any. Throws BadInput if they give one number to
    /// different names, since there is no telling which of them is right.
    [[nodiscard]] const Directory& directory() const;
    [[nodiscard]] std::uint64_t version() const { return directory_.version; }
    [[nodiscard]] const std::set<std::string>& revoked() const { return revoked_; }
    [[nodiscard]] std::uint32_t flows_used() const { return flows_used_; }
    [[nodiscard]] const PlantKeys& keys() const { return keys_; }
    /// Each list of channels with which one of them has started.
    [[nodiscard]] const std::set<std::vector<std::uint8_t>>& first_channels() const { return first_channels_; }
    /// How long the plant has run without a stop of all its parts.
    [[nodiscard]] Duration running_for() const { return running_for_; }
    /// When the last of their certificates ends.
    [[nodiscard]] std::optional<UtcTime> certificates_end() const { return certificates_end_; }
    /// Those that have been read.
    [[nodiscard]] std::set<std::string> gateways() const;
    [[nodiscard]] bool empty() const { return whole_.empty(); }

    /// The voters that the newest lists name. `known` stands in if none has been read.
    [[nodiscard]] Voters members(const Directory& known) const;
    /// Whether all that a majority of the `members` has ever confirmed is among it: enough whole disks were read to
    /// meet every majority, or every disk was.
    [[nodiscard]] bool is_complete(const Voters& members) const;
    /// Those of the `members` that were not read.
    [[nodiscard]] std::vector<std::string> unread(const Voters& members) const;
    [[nodiscard]] bool has_majority(const Voters& members) const;

private:
    Directory directory_{.version = 0};
    std::set<std::string> revoked_;
    std::uint32_t flows_used_ = 0;
    std::map<std::string, bool> whole_;
    PlantKeys keys_;
    Duration running_for_{};
    std::optional<UtcTime> certificates_end_;
    std::set<std::vector<std::uint8_t>> first_channels_;
    std::string clash_;
};

}  // namespace punctual::live
