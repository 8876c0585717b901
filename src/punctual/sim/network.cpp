#include "punctual/sim/network.hpp"

#include <algorithm>
#include <deque>

#include "punctual/core/check.hpp"

namespace punctual::sim {
namespace {

constexpr Duration least_transit = 200us;
constexpr Duration mean_extra_transit = 100us;
constexpr Duration dial_period = 100ms;

struct Delivery {
    /// `closed_here` does not cross the network, so no partition holds it back.
    enum class Kind : std::uint8_t { up, message, closed_there, closed_here };
    TrueTime due;
    Kind kind;
    std::vector<std::uint8_t> bytes;
};

}  // namespace

struct Network::End {
    End(Network& network, Port& owner, LinkId link, End& far)
        : port(owner), id(link), other(far), timer(network.agenda_, [&network, this] { network.deliver(*this); }) {}

    void post(Delivery delivery) {
        if (inbox.empty()) timer.set(delivery.due);
        inbox.push_back(std::move(delivery));
    }

    Port& port;
    LinkId id;
    End& other;
    bool open = true;
    bool announced = false;   ///< Its host has been told that it is up.
    bool doomed = false;      ///< Its host's `on_link_down` is on the way.
    std::size_t backlog = 0;  ///< What the other end has sent and this one has not read.
    std::deque<Delivery> inbox;
    Timer timer;
};

struct Network::Connection {
    Connection(Network& network, const Pair& pair)
        : first(network, *pair.first, static_cast<LinkId>(2 * pair.connection), second),
          second(network, *pair.second, static_cast<LinkId>(2 * pair.connection + 1), first) {}

    End first;
    End second;
};

Network::Port::Port(Network& network, Process& process, Peer identity)
    : network_(network), process_(process), identity_(std::move(identity)) {}

void Network::Port::open(WireHost& host) { host_ = &host; }

void Network::Port::shut(bool closes_links) {
    host_ = nullptr;
    network_.for_each_end([&](End& end) {
        if (&end.port != this) return;
        end.open = false;
        end.inbox.clear();
        if (closes_links) {
            network_.tell_down(end.other);
        } else if (!network_.reach(*this, end.other.port)) {
            // What a partition held back was still in this machine's memory.
            std::erase_if(end.other.inbox, [](const Delivery& held) { return held.kind == Delivery::Kind::message; });
        }
    });
}

void Network::Port::send(LinkId link, ByteView message) {
    check(message.size() <= max_wire_message_bytes, "a wire message is within the size limit");
    End* end = network_.find(link);
    if (end == nullptr || !end->open) return;
    check(&end->port == this, "a host sends only on its own links");
    ++network_.messages_;
    network_.bytes_ += message.size();
    End& other = end->other;
    other.backlog += message.size();
    if (other.backlog > max_link_backlog_bytes) {
        network_.hang_up(*end);
    } else if (other.open) {
        other.post({network_.arrival(), Delivery::Kind::message, {message.begin(), message.end()}});
    }
}

void Network::Port::close(LinkId link) {
    if (End* end = network_.find(link)) network_.hang_up(*end);
}

Network::Network(Agenda& agenda, Random random)
    : agenda_(agenda), random_(random), connections_(1), dial_timer_(agenda, [this] { dial(); }) {
    dial_timer_.set(agenda.now() + least_transit);
}

Network::~Network() = default;

Network::Port& Network::add_port(Process& process, Peer identity) {
    auto port = std::make_unique<Port>(*this, process, std::move(identity));
    for (const auto& other : ports_) {
        if (port->identity_.gateway || other->identity_.gateway) pairs_.push_back({other.get(), port.get(), 0});
    }
    return *ports_.emplace_back(std::move(port));
}

std::size_t Network::partition(Sides sides, bool one_way) {
    partitions_.emplace(partitions_made_, Partition{std::move(sides), one_way});
    return partitions_made_++;
}

void Network::heal(std::size_t partition) {
    partitions_.erase(partition);
    release_held();
}

void Network::reset_links(const Port& port) {
    for_each_end([&](End& end) {
        if (&end.port == &port) hang_up(end);
    });
}

void Network::dial() {
    dial_timer_.set(agenda_.now() + dial_period);
    for (Pair& pair : pairs_) {
        Connection* old = connections_[pair.connection].get();
        if (old != nullptr && old->first.open && old->second.open) continue;
        // A handshake needs both processes, and not only their kernels.
        if (!pair.first->process_.running() || !pair.second->process_.running()) continue;
        if (!reach(*pair.first, *pair.second) || !reach(*pair.second, *pair.first)) continue;
        if (old != nullptr) {
            tell_down(old->first);
            tell_down(old->second);
        }
        pair.connection = connections_.size();
        Connection& fresh = *connections_.emplace_back(std::make_unique<Connection>(*this, pair));
        fresh.first.post({arrival(), Delivery::Kind::up, {}});
        fresh.second.post({arrival(), Delivery::Kind::up, {}});
    }
    const auto finished = [](const End& end) { return !end.open && end.inbox.empty(); };
    for (auto& connection : connections_) {
        if (connection && finished(connection->first) && finished(connection->second)) connection.reset();
    }
}

void Network::release_held() {
    for_each_end([this](End& end) {
        if (!end.inbox.empty() && end.timer.due() == end_of_time) end.timer.set(arrival());
    });
}

void Network::deliver(End& end) {
    if (end.inbox.empty() || end.port.process_.paused()) return;
    if (end.inbox.front().kind != Delivery::Kind::closed_here && !reach(end.other.port, end.port)) return;
    Delivery delivery = std::move(end.inbox.front());
    end.inbox.pop_front();
    if (!end.inbox.empty()) end.timer.set(end.inbox.front().due);

    WireHost& host = *end.port.host_;
    end.port.process_.call([&](Instant now) {
        if (delivery.kind == Delivery::Kind::up) {
            end.announced = true;
            host.on_link_up(now, end.id, end.other.port.identity_);
        } else if (delivery.kind == Delivery::Kind::message) {
            end.backlog -= delivery.bytes.size();
            if (tap_) tap_(end.other.port.identity_, end.port.identity_, delivery.bytes);
            host.on_link_message(now, end.id, delivery.bytes);
        } else {
            end.open = false;
            end.inbox.clear();
            if (end.announced) host.on_link_down(now, end.id);
        }
    });
}

void Network::hang_up(End& end) {
    if (!end.open) return;
    end.open = false;
    end.inbox.clear();
    end.post({agenda_.now(), Delivery::Kind::closed_here, {}});
    tell_down(end.other);
}

void Network::tell_down(End& end) {
    if (!end.open || end.doomed) return;
    end.doomed = true;
    end.post({arrival(), Delivery::Kind::closed_there, {}});
}

Network::End* Network::find(LinkId link) const {
    const std::size_t index = number(link) / 2;
    if (index >= connections_.size() || !connections_[index]) return nullptr;
    return number(link) % 2 == 0 ? &connections_[index]->first : &connections_[index]->second;
}

bool Network::reach(const Port& from, const Port& to) const {
    return std::ranges::none_of(partitions_, [&](const auto& partition) {
        const auto& [sides, one_way] = partition.second;
        if (!sides.contains(&from) || !sides.contains(&to)) return false;
        return one_way ? sides.at(&from) < sides.at(&to) : sides.at(&from) != sides.at(&to);
    });
}

TrueTime Network::arrival() { return agenda_.now() + least_transit + random_.exponential(mean_extra_transit); }

void Network::for_each_end(const std::function<void(End&)>& visit) {
    for (const auto& connection : connections_) {
        if (!connection) continue;
        visit(connection->first);
        visit(connection->second);
    }
}

}  // namespace punctual::sim
