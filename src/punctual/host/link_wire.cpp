#include "punctual/host/link_wire.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "punctual/wire/message.hpp"

namespace punctual::host {
namespace {

static_assert(net::max_message_bytes == max_wire_message_bytes && net::max_backlog_bytes == max_link_backlog_bytes);

/// More links than this are refused: 250 gateways, and clients.
constexpr std::size_t max_links = 768;
/// The rest are kept for clients that may command.
constexpr std::size_t max_links_for_readers = 512;
/// A peer of another version keeps dialling, and speaks first each time.
constexpr Duration stranger_memory = 3s;
/// About a second of the other's tries, so that links seldom cross.
constexpr int turns_to_wait = 10;

/// An attempt that is not made.
struct Forgone final : net::Pending {
    Forgone(net::Loop& loop, const net::OnConnect& answer)
        : timer(loop, [answer] { answer(nullptr, "the other end is to dial"); }) {
        timer.set_after(0us);
    }
    net::Timer timer;
};

Peer peer_of(const net::Identity& identity) {
    Peer peer{.name = identity.name, .may_read = identity.is_client(), .permit = identity.permit()};
    peer.administrator = identity.rights == net::Rights::authority;
    if (identity.rights == net::Rights::gateway) peer.gateway = identity.address;
    return peer;
}

bool cannot_wait(const Peer& peer) { return peer.gateway || peer.permit.may_command; }

template <class Map, class Test>
std::vector<LinkId> ids_where(const Map& connections, const Test& test) {
    std::vector<LinkId> ids;
    for (const auto& [id, connection] : connections) {
        if (test(*connection)) ids.push_back(id);
    }
    return ids;
}

}  // namespace

struct LinkWire::Connection {
    Peer peer;
    net::Link* link = nullptr;  ///< Null once it has closed.
    std::function<void()> hang_up;
    bool dialled = false;
    bool held = true;
    bool announced = false;
    /// A gateway's call beside a link that works may be its next program's. It counts from its first message.
    bool is_ahead = false;
    bool doomed = false;
    bool understood = false;
    std::vector<Buffer> held_in;
    std::vector<Buffer> held_out;
    std::size_t held_bytes = 0;
};

LinkWire::LinkWire(Waker& waker) : waker_(waker), closer_(waker.loop(), [this] { close_doomed(); }) {}
LinkWire::~LinkWire() = default;

void LinkWire::accept(std::unique_ptr<net::Link> link) {
    const Peer peer = peer_of(link->peer().value());
    const std::size_t most = peer.permit.may_command ? max_links : max_links_for_readers;
    if (!peer.gateway && !peer.administrator && (!peer.may_read || connections_.size() >= most)) return;
    const LinkId id{++last_id_};
    net::Link& kept = *(accepted_[id] = std::move(link));
    kept.start({[this, id](ByteView message) { on_message(id, message); },
                [this, id](const std::string& /*reason*/) { on_close(id); }});
    add(id, kept, false, [this, id] { on_close(id); });
}

void LinkWire::dial(net::Connector connector) {
    auto& dialer = dialers_.emplace_back();
    const auto id = std::make_shared<LinkId>();
    dialer = std::make_unique<net::Dialer>(
        waker_.loop(), std::move(connector),
        net::Dialer::Handlers{[this, id, &dialer] {
                                  *id = LinkId{++last_id_};
                                  add(*id, *dialer->link(), true, [&dialer] { dialer->drop("closed from this end"); });
                              },
                              [this, id](ByteView message) { on_message(*id, message); },
                              [this, id] { on_close(*id); }});
}

void LinkWire::pair(const std::string& own_name, const std::string& name, net::Connector connector, bool at_once) {
    dials_first_[name] = name < own_name;
    if (own_name < name) return dial(std::move(connector));
    dial([this, name, connector = std::move(connector),
          waited = at_once ? turns_to_wait : 0](net::OnConnect answer) mutable -> std::unique_ptr<net::Pending> {
        const bool calls_ahead = std::ranges::count(dialled_out_of_turn(), name) > 0;
        if (!calls_ahead) waited = links_to(name).empty() ? std::min(waited + 1, turns_to_wait) : 0;
        if (waited < turns_to_wait) return std::make_unique<Forgone>(waker_.loop(), answer);
        return connector(std::move(answer));
    });
}

std::vector<std::string> LinkWire::dialled_out_of_turn() const {
    const auto dialled = [this](LinkId id) { return connections_.at(id)->dialled; };
    std::vector<std::string> names;
    for (const auto& [name, dials_first] : dials_first_) {
        if (dials_first && std::ranges::any_of(links_to(name), dialled)) names.push_back(name);
    }
    return names;
}

std::vector<LinkId> LinkWire::links_to(const std::string& gateway) const {
    return ids_where(connections_, [&](const Connection& connection) {
        return connection.peer.gateway && connection.peer.name == gateway && connection.link != nullptr &&
               !connection.doomed && !connection.is_ahead;
    });
}

void LinkWire::keep_one(LinkId newest) {
    const Connection& connection = *connections_.at(newest);
    const auto partner = dials_first_.find(connection.peer.name);
    if (!connection.peer.gateway || partner == dials_first_.end()) return;
    for (const LinkId id : links_to(partner->first)) {
        if (id == newest) continue;
        const bool crossed = connections_.at(id)->dialled != connection.dialled;
        close(crossed && connection.dialled == partner->second ? newest : id);
    }
}

void LinkWire::add(LinkId id, net::Link& link, bool dialled, std::function<void()> hang_up) {
    Connection added{peer_of(link.peer().value()), &link, std::move(hang_up), dialled};
    added.is_ahead = !dialled && added.peer.gateway && !links_to(added.peer.name).empty();
    connections_[id] = std::make_unique<Connection>(std::move(added));
    if (!connections_[id]->is_ahead) take_up(id);
}

void LinkWire::take_up(LinkId id) {
    Connection& connection = *connections_.at(id);
    connection.is_ahead = false;
    keep_one(id);
    if (!connection.doomed && !cut_off_(connection.peer)) release(id);
}

std::size_t LinkWire::invite() {
    return std::ranges::count_if(accepted_, [this](const auto& each) {
        return cannot_wait(connections_.at(each.first)->peer) && each.second->invite();
    });
}

std::size_t LinkWire::callers() const {
    return std::ranges::count_if(accepted_,
                                 [this](const auto& each) { return cannot_wait(connections_.at(each.first)->peer); });
}

void LinkWire::hold(std::function<bool(const Peer&)> cut_off) {
    cut_off_ = std::move(cut_off);
    for (const auto& [id, connection] : connections_) connection->held |= cut_off_(connection->peer);
    const auto freed = [this](const Connection& connection) {
        return connection.held && !connection.doomed && !connection.is_ahead && !cut_off_(connection.peer);
    };
    for (const LinkId id : ids_where(connections_, freed)) release(id);
}

void LinkWire::release(LinkId id) {
    Connection& connection = *connections_.at(id);
    connection.held = false;
    connection.held_bytes = 0;
    for (const Buffer& message : std::exchange(connection.held_out, {})) send(id, view(message));
    if (!std::exchange(connection.announced, true)) {
        waker_.enter([&](Instant now) { host_->on_link_up(now, id, connection.peer); });
    }
    for (const Buffer& message : std::exchange(connection.held_in, {})) on_message(id, view(message));
    if (connection.link == nullptr) on_close(id);
}

void LinkWire::on_message(LinkId id, ByteView message) {
    Connection& connection = *connections_.at(id);
    if (connection.is_ahead) take_up(id);
    if (connection.doomed) return;
    if (connection.held) return keep(connection, connection.held_in, message);
    // The first message is the handshake. This end has sent its own by now, so both can name the other's version.
    if (!connection.understood && !message.empty()) {
        if (message[0] != wire_version) {
            strangers_[connection.peer.name] = {message[0], net::machine_now()};
            flush(id);
            return close(id);
        }
        connection.understood = true;
    }
    waker_.enter([&](Instant now) { host_->on_link_message(now, id, message); });
}

void LinkWire::on_close(LinkId id) {
    Connection& connection = *connections_.at(id);
    connection.link = nullptr;
    accepted_.erase(id);
    const bool announced = connection.announced;
    if (announced && connection.held && !connection.doomed) return;
    connections_.erase(id);
    if (announced) waker_.enter([&](Instant now) { host_->on_link_down(now, id); });
}

void LinkWire::send(LinkId id, ByteView message) {
    const auto found = connections_.find(id);
    if (found == connections_.end()) return;
    Connection& connection = *found->second;
    if (connection.link == nullptr || connection.doomed) return;
    if (connection.held) return keep(connection, connection.held_out, message);
    connection.link->send(message);
}

void LinkWire::flush(LinkId id) {
    const auto found = connections_.find(id);
    if (found != connections_.end() && found->second->link != nullptr) found->second->link->flush();
}

void LinkWire::keep(Connection& connection, std::vector<Buffer>& queue, ByteView message) {
    queue.emplace_back(message.begin(), message.end());
    connection.held_bytes += message.size();
    if (connection.held_bytes <= max_link_backlog_bytes) return;
    connection.doomed = true;
    closer_.set_after(0us);
}

void LinkWire::close(LinkId id) {
    const auto found = connections_.find(id);
    if (found == connections_.end()) return;
    found->second->doomed = true;
    closer_.set_after(0us);
}

void LinkWire::close_doomed() {
    for (const LinkId id : ids_where(connections_, [](const Connection& connection) { return connection.doomed; })) {
        // If the host throws as it is told of this one, the next turn goes on with the rest.
        closer_.set_after(0us);
        const Connection& connection = *connections_.at(id);
        if (connection.link == nullptr) {
            on_close(id);
        } else {
            std::function(connection.hang_up)();  // A copy, as it ends the connection.
        }
    }
}

bool LinkWire::all_dials_failed() const { return std::ranges::all_of(dialers_, &net::Dialer::has_failed); }

bool LinkWire::dialling() const {
    return std::ranges::any_of(dialers_,
                               [](const auto& dialer) { return dialer->link() == nullptr && !dialer->has_failed(); });
}

std::string LinkWire::other_versions() const {
    std::vector<std::string> peers;
    for (const auto& [name, stranger] : strangers_) {
        if (net::machine_now() - stranger.heard_at > stranger_memory) continue;
        peers.push_back(fmt::format("{} speaks version {}", name, stranger.version));
    }
    if (peers.empty()) return {};
    return fmt::format(
        "this program speaks version {} of the wire, and {}: run one release in the whole plant, and build your own "
        "programs against it",
        wire_version, fmt::join(peers, ", "));
}

bool LinkWire::understands_some() const {
    return std::ranges::any_of(connections_, [](const auto& entry) { return entry.second->understood; });
}

std::vector<std::string> LinkWire::failures() const {
    std::vector<std::string> reasons;
    for (const auto& dialer : dialers_) {
        if (dialer->link() == nullptr) reasons.push_back(dialer->failure());
    }
    return reasons;
}

}  // namespace punctual::host
