#include "punctual/gateway/receipt_completer.hpp"

namespace punctual {
namespace {

// Some seconds of a full cell's receipts. Beyond that, the oldest are dropped.
constexpr std::size_t most_waiting = 1024;

}  // namespace

wire::CommandsWanted ReceiptCompleter::Waiting::question() const {
    return {bare.receipts.front().flow, bare.receipts.front().serial, bare.receipts.back().serial};
}

bool ReceiptCompleter::complete(Instant now, const BareReceipts& bare) {
    const auto whole = bare.completed(std::bind_front(&CarriedCommands::payload_of, &ports_.commands));
    if (!whole) return false;
    for (const Arrival& receipt : *whole) ports_.on_whole(now, receipt);
    return true;
}

bool ReceiptCompleter::add(Instant now, const BareReceipts& bare) {
    if (complete(now, bare)) return true;
    if (waiting_.size() == most_waiting) drop_oldest();
    ports_.ring.send_to_all(waiting_.emplace_back(Waiting{now, bare}).question());
    return false;
}

void ReceiptCompleter::on_command(Instant now, FlowId valve) {
    std::erase_if(waiting_, [&](const Waiting& each) {
        return each.bare.receipts.front().flow == valve && complete(now, each.bare);
    });
}

void ReceiptCompleter::on_link_up(Address peer) {
    for (const Waiting& each : waiting_) ports_.ring.send(peer, each.question());
}

void ReceiptCompleter::tick(Instant now) {
    while (!waiting_.empty() && waiting_.front().since + CarriedCommands::longest_memory < now) drop_oldest();
}

void ReceiptCompleter::drop_oldest() {
    for (const Arrival& receipt : waiting_.front().bare.receipts)
        ports_.drops.on_drop(receipt.flow, DropReason::not_replicated);
    waiting_.pop_front();
}

}  // namespace punctual
