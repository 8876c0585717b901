#pragma once

#include <functional>
#include <map>

#include "punctual/gateway/directory_keeper.hpp"
#include "punctual/gateway/renewals.hpp"
#include "punctual/gateway/revocations.hpp"
#include "punctual/wire/administration.hpp"

namespace punctual {

/// The links of those who hold the plant's authority. Nobody can revoke that, so they are answered without a quorum,
/// and count the answers themselves.
class Administrators {
public:
    /// The parts of the gateway that it works with.
    struct Neighbours {
        Outlet<wire::ToAdministrator> outlet;
        const BatchLog& log;
        const DirectoryKeeper& directory;
        Revocations& revocations;
        Renewals& renewals;
        const ReadQuorum& quorum;
        std::function<void(Instant, const Directory&)> adopt;
        /// As in `wire::Lists`.
        std::function<std::uint32_t()> flows_used;
        std::vector<std::uint8_t> first_channels;
        const Instant& plant_started;
    };

    explicit Administrators(Neighbours neighbours) : gateway_(std::move(neighbours)) {}

    void on_link_up(LinkId link) { told_[link].reset(); }
    void on_link_down(LinkId link) { told_.erase(link); }
    [[nodiscard]] bool has(LinkId link) const { return told_.contains(link); }
    /// Returns false if they are no message.
    bool on_bytes(Instant now, LinkId link, ByteView bytes);
    [[nodiscard]] bool any() const { return !told_.empty(); }
    void set_progress(wire::ChangeProgress progress) { progress_ = std::move(progress); }
    /// Tells each what has reached the disk.
    void report(Instant now);

private:
    Neighbours gateway_;
    std::map<LinkId, std::optional<wire::ListsSaved>> told_;
    wire::ChangeProgress progress_;
};

}  // namespace punctual
