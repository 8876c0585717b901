#pragma once

#include <map>
#include <set>

#include "punctual/sim/tap.hpp"

namespace punctual::swarm {

/// The fault model's one excuse for a missing warning: a loss that leaves no sign is found only if a gateway or a
/// controller saw the store's later state. That is a rollback in place, or a gateway that came and went. This
/// follows who has heard whom on the wires, and reads no message.
///
/// Gateways are named by their addresses' numbers. A client that only reads is no witness, since gateways don't take
/// its word.
class RollbackWitnesses final : public sim::Tap {
public:
    static constexpr std::size_t primary = SIZE_MAX - 1;
    static constexpr std::size_t standby = SIZE_MAX;
    /// One that has gone on hearing a gateway for this long has had time to learn of its state.
    static constexpr Duration time_to_learn = 2s;

    using Row = std::pair<FlowId, std::size_t>;

    void on_wire_message(TrueTime now, const Peer& from, const Peer& to, std::vector<std::uint8_t>& message) override;
    void on_synced(TrueTime now, std::size_t gateway, ByteView entry) override;

    /// The gateway's disk has gone back to its state of `back_to`, and has lost these rows.
    void rolled_back(TrueTime now, std::size_t gateway, TrueTime back_to, std::set<Row> lost);
    /// A gateway has lost its disk or left the lists. A controller that stops keeps what it knew.
    void forget(std::size_t witness);

    /// Whether a rollback took the row from a disk, and nobody is left who could tell.
    [[nodiscard]] bool lost_unwitnessed(const Row& row) const;

private:
    /// How up to date a hearer is with a speaker.
    struct Contact {
        TrueTime since;
        TrueTime last = TrueTime::min();
        TrueTime learned = TrueTime::min();
        TrueTime being_written = TrueTime::min();
        TrueTime kept = TrueTime::min();  ///< For a gateway, what it had learned a whole write before its last sync.
    };
    struct Rollback {
        TrueTime at;
        std::size_t gateway = 0;
        std::set<Row> lost;
        std::set<std::size_t> witnesses;
        bool told = false;  ///< The gateway has heard a witness, and needs none any more.
    };

    [[nodiscard]] bool is_witnessed(const Rollback& rollback) const;

    std::map<std::size_t, std::map<std::size_t, Contact>> contacts_;  ///< By hearer, and then by speaker.
    std::map<std::size_t, std::vector<TrueTime>> syncs_;
    std::vector<Rollback> rollbacks_;
};

}  // namespace punctual::swarm
