#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "punctual/core/random.hpp"
#include "punctual/sim/process.hpp"
#include "punctual/wire/wire.hpp"

namespace punctual::sim {

/// The wired network. It keeps a link dialled between each pair of gateways, and from each client to each gateway.
class Network {
    struct End;
    struct Connection;

public:
    /// One machine's socket layer.
    class Port final : public Wire {
    public:
        Port(Network& network, Process& process, Peer identity);

        /// The host is told of links from now on.
        void open(WireHost& host);
        /// A killed process's kernel closes its links. After a power cut the other ends hear nothing until it is back.
        void shut(bool closes_links);
        /// Delivers what a pause held back.
        void resume() { network_.release_held(); }

        void send(LinkId link, ByteView message) override;
        void close(LinkId link) override;

        [[nodiscard]] const Peer& identity() const { return identity_; }

    private:
        friend class Network;
        Network& network_;
        Process& process_;
        Peer identity_;
        WireHost* host_ = nullptr;
    };

    /// Sees each message as it is delivered, and may change it.
    using Tap = std::function<void(const Peer& from, const Peer& to, std::vector<std::uint8_t>& message)>;
    /// Ports on different sides can't reach each other. Those on no side reach everyone.
    using Sides = std::map<const Port*, std::size_t>;

    Network(Agenda& agenda, Random random);
    ~Network();

    Port& add_port(Process& process, Peer identity);
    void set_tap(Tap tap) { tap_ = std::move(tap); }

    /// Holds data back until it is healed. Partitions may overlap. One that is `one_way` holds back only what a side
    /// sends to a side with a higher number.
    [[nodiscard]] std::size_t partition(Sides sides, bool one_way = false);
    void heal(std::size_t partition);
    /// Breaks a port's links, as a firewall that forgets them does. They are dialled again.
    void reset_links(const Port& port);
    /// As those do whose link has only just closed.
    void dial_soon() { dial_timer_.set(agenda_.now() + 5ms); }

    [[nodiscard]] std::uint64_t messages() const { return messages_; }
    [[nodiscard]] std::uint64_t bytes() const { return bytes_; }

private:
    struct Pair {
        Port* first;
        Port* second;
        std::size_t connection;
    };

    struct Partition {
        Sides sides;
        bool one_way = false;
    };

    void dial();
    void release_held();
    void deliver(End& end);
    void hang_up(End& end);
    void tell_down(End& end);
    [[nodiscard]] End* find(LinkId link) const;
    [[nodiscard]] bool reach(const Port& from, const Port& to) const;
    [[nodiscard]] TrueTime arrival();
    void for_each_end(const std::function<void(End&)>& visit);

    Agenda& agenda_;
    Random random_;
    std::vector<std::unique_ptr<Port>> ports_;
    std::vector<Pair> pairs_;
    std::vector<std::unique_ptr<Connection>> connections_;  ///< By half their ends' ids; null once both have closed.
    std::map<std::size_t, Partition> partitions_;
    std::size_t partitions_made_ = 0;
    Tap tap_;
    Timer dial_timer_;
    std::uint64_t messages_ = 0;
    std::uint64_t bytes_ = 0;
};

}  // namespace punctual::sim
