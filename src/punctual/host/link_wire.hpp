#pragma once

#include <list>
#include <map>

#include "punctual/host/host_clock.hpp"
#include "punctual/net/dialer.hpp"
#include "punctual/wire/wire.hpp"

namespace punctual::host {

/// The wired network of a gateway or controller, over TLS links. A peer's rights come from its certificate.
class LinkWire final : public Wire {
public:
    explicit LinkWire(Waker& waker);
    ~LinkWire() override;

    /// Call it before the loop runs.
    void serve(WireHost& host) { host_ = &host; }
    /// Drops a link whose peer is neither a gateway nor a client.
    void accept(std::unique_ptr<net::Link> link);
    /// Keeps a link up for as long as this lives.
    void dial(net::Connector connector);
    /// Keeps one link up between two gateways, of which either may lack the other's address. The one with the earlier
    /// name dials, and the other if no call comes. Of two links, both keep the earlier name's.
    /// With `at_once` it waits for no first call.
    void pair(const std::string& own_name, const std::string& name, net::Connector connector, bool at_once = false);
    /// The gateways that were to dial, and to which it has a link only because it did.
    [[nodiscard]] std::vector<std::string> dialled_out_of_turn() const;
    /// Has the gateways and controllers that have dialled it make their next links now, and returns their number.
    std::size_t invite();
    /// How many gateways, and clients that may command, have a link that they have dialled.
    [[nodiscard]] std::size_t callers() const;
    /// All that passes to or from these peers, their coming and going too, waits until a later call no longer names
    /// them. That plays a partition, or keeps links for when this program takes over.
    void hold(std::function<bool(const Peer&)> cut_off);
    /// Why each dialled link that is down is so.
    [[nodiscard]] std::vector<std::string> failures() const;
    [[nodiscard]] bool all_dials_failed() const;
    /// Whether some link is still on its first try.
    [[nodiscard]] bool dialling() const;

    /// The peers that have lately spoken another version of the wire, in words. Empty if there are none.
    [[nodiscard]] std::string other_versions() const;
    /// Whether some link that is up has carried a message of this version.
    [[nodiscard]] bool understands_some() const;

    void send(LinkId id, ByteView message) override;
    void flush(LinkId id) override;
    void close(LinkId id) override;

private:
    struct Connection;
    struct Stranger {
        std::uint8_t version = 0;
        net::MachineTime heard_at;
    };

    void add(LinkId id, net::Link& link, bool dialled, std::function<void()> hang_up);
    void take_up(LinkId id);
    [[nodiscard]] std::vector<LinkId> links_to(const std::string& gateway) const;
    /// Closes the link, or the others to its gateway.
    void keep_one(LinkId newest);
    void on_message(LinkId id, ByteView message);
    void on_close(LinkId id);
    void keep(Connection& connection, std::vector<std::vector<std::uint8_t>>& queue, ByteView message);
    void release(LinkId id);
    void close_doomed();

    Waker& waker_;
    WireHost* host_ = nullptr;
    std::function<bool(const Peer&)> cut_off_ = [](const Peer& /*peer*/) { return false; };
    std::uint32_t last_id_ = 0;
    std::map<LinkId, std::unique_ptr<Connection>> connections_;
    std::map<LinkId, std::unique_ptr<net::Link>> accepted_;
    std::list<std::unique_ptr<net::Dialer>> dialers_;
    std::map<std::string, Stranger> strangers_;
    std::map<std::string, bool> dials_first_;  ///< Of each gateway that it is paired with, whether that one does.
    net::Timer closer_;
};

}  // namespace punctual::host
