#pragma once

#include <deque>
#include <functional>

#include "punctual/core/bare_receipts.hpp"
#include "punctual/core/drops.hpp"
#include "punctual/gateway/carried_commands.hpp"

namespace punctual {

/// Gives bare receipts the payloads of their commands, so that they can be stored. Most come to the gateway that has
/// carried the command, or to one with a copy. Any other asks all its peers, and the receipts wait for the answer.
/// See journal/bare-receipts.md.
class ReceiptCompleter {
public:
    struct Ports {
        const CarriedCommands& commands;
        Ring& ring;
        DropSink& drops;
        std::function<void(Instant now, const Arrival& receipt)> on_whole;
    };

    explicit ReceiptCompleter(Ports ports) : ports_(std::move(ports)) {}

    /// Returns false if they have to wait.
    bool add(Instant now, const BareReceipts& bare);
    /// This gateway has just learnt of a command for that valve.
    void on_command(Instant now, FlowId valve);
    void on_link_up(Address peer);
    /// Drops those that no gateway can complete any more.
    void tick(Instant now);

private:
    struct Waiting {
        Instant since;
        BareReceipts bare;

        [[nodiscard]] wire::CommandsWanted question() const;
    };

    bool complete(Instant now, const BareReceipts& bare);
    void drop_oldest();

    Ports ports_;
    std::deque<Waiting> waiting_;  ///< Oldest first.
};

}  // namespace punctual
