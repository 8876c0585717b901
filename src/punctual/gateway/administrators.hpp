#pragma once

#include <functional>
#include <map>

#include "punctual/gateway/directory_keeper.hpp"
#include "punctual/gateway/renewals.hpp"
#include "punctual/gateway/revocations.hpp"
#include "punctual/wire/administration.hpp"

namespace punctual {

/// Whom the audit trail names for a change that a gateway has found in its own files.
inline constexpr const char* folders_author = "gateway's folder";

/// The links of those who hold the plant's authority. Nobody can revoke that, so they are answered without a quorum,
/// and count the answers themselves.
class Administrators {
public:
    /// The parts of the gateway that it works with.
    struct Neighbours {
        Outlet<wire::ToAdministrator> outlet;
        BatchLog& log;
        const DirectoryKeeper& directory;
        Revocations& revocations;
        Renewals& renewals;
        const ReadQuorum& quorum;
        AuditTrail& audit;
        std::function<void(Instant, const Directory&, const std::string& author)> adopt;
        /// As in `wire::Lists`.
        std::function<std::uint32_t()> flows_used;
        std::vector<std::uint8_t> first_channels;
        const Instant& plant_started;
    };

    Administrators(const Notes& notes, Neighbours neighbours);

    void on_link_up(LinkId link, const std::string& name) { links_[link] = {name}; }
    void on_link_down(LinkId link) { links_.erase(link); }
    [[nodiscard]] bool has(LinkId link) const { return links_.contains(link); }
    /// Returns false if they are no message.
    bool on_bytes(Instant now, LinkId link, ByteView bytes);
    [[nodiscard]] bool any() const { return !links_.empty(); }
    /// Whom to name for new lists in the gateway's folder. On one machine, `apply` writes those while it is linked.
    [[nodiscard]] std::string author_of_folder() const {
        return links_.size() == 1 ? links_.begin()->second.name : folders_author;
    }
    void set_progress(wire::ChangeProgress progress) { progress_ = std::move(progress); }
    /// Tells each what has reached the disk.
    void report(Instant now);

private:
    struct Link {
        std::string name;
        std::optional<wire::ListsSaved> told;
        bool renews = false;
    };

    /// New keys and certificates come by a link, a peer or the folder, while whoever renews them asks how far they are.
    void record_renewals(Instant now);

    Neighbours gateway_;
    std::map<LinkId, Link> links_;
    PlantKeys last_keys_;
    std::optional<std::uint64_t> last_certificate_;  ///< Its serial number, also from before this start.
    wire::ChangeProgress progress_;
};

}  // namespace punctual
