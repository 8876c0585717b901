#include "punctual/swarm/ledger.hpp"

#include "punctual/gateway/stored_messages.hpp"

namespace punctual::swarm {
namespace {

std::string key_of(ByteView payload) { return {payload.begin(), payload.end()}; }

}  // namespace

Ledger::Ledger(const Directory& directory, Failures& failures) : failures_(failures) {
    for (const FlowEntry& flow : directory.flows) books_.push_back({flow});
}

std::optional<std::size_t> Ledger::find(FlowId flow, ByteView payload) const {
    const auto& by_payload = books_.at(number(flow)).by_payload;
    const auto found = by_payload.find(key_of(payload));
    return found == by_payload.end() ? std::nullopt : std::optional(found->second);
}

void Ledger::at_device(TrueTime now, const MessageRow& row) {
    if (row.stage == Stage::sent) return sent(Party::primary, row);
    Message* command = known(now, row);
    if (command == nullptr) return;
    hand_over(command->issuer, *command, row);

    Book& book = books_[number(row.flow)];
    if (book.fenced_tenures.contains(command->tenure)) fail("unfenced", row, "a fenced controller's command came");
    if (command->tenure != book.tenure_at_valve) book.fenced_tenures.insert(book.tenure_at_valve);
    book.tenure_at_valve = command->tenure;
}

void Ledger::at_controller(TrueTime now, Party party, const MessageRow& row) {
    if (row.stage == Stage::sent) return sent(party, row);
    Message* message = known(now, row);
    if (message == nullptr) return;
    if (row.stage == Stage::delivered) {
        hand_over(party, *message, row);
    } else if (!message->handed_over.at(number(party))) {
        fail("false_receipt", row, "the valve has not had this command");
    }
    acknowledge(*message, row);
}

void Ledger::took_charge(Party party, FlowId flow) { books_[number(flow)].tenure.at(number(party)) = ++tenures_; }

void Ledger::turned_down(FlowId flow, ByteView payload) {
    if (const auto index = find(flow, payload)) books_[number(flow)].messages[*index].turned_down = true;
}

void Ledger::device_started(TrueTime now, Address device) {
    for (Book& book : books_) {
        if (book.flow.spec.device == device) book.starts.push_back(now);
    }
}

void Ledger::on_synced(TrueTime now, std::size_t gateway, ByteView entry) {
    const bool whole = for_each_stored_message(entry, [&](FlowId flow, Serial serial, const Payload& payload) {
        const MessageRow row{Stage::delivered, flow, now, view(payload)};
        const auto index = find(flow, row.payload);
        if (!index) return fail("altered", row, "a disk holds what was never sent");
        Book& book = books_[number(flow)];
        book.messages[*index].disks.insert(gateway);
        if (book.by_serial.try_emplace(serial, *index).first->second != *index) {
            fail("serial_reused", row, fmt::format("two messages have the serial {}", serial));
        }
    });
    torn_entries_ += whole ? 0 : 1;
}

void Ledger::sent(Party issuer, const MessageRow& row) {
    Book& book = books_[number(row.flow)];
    if (!book.by_payload.emplace(key_of(row.payload), book.messages.size()).second) {
        fail("bad_record", row, "a payload repeats");
    }
    book.messages.push_back({row.at, issuer, book.tenure.at(number(issuer))});
}

Ledger::Message* Ledger::known(TrueTime now, const MessageRow& row) {
    // A slow clock shows one reading for two true microseconds.
    if (row.at > now || row.at < now - 1us) fail("backdated", row, "it really happened " + at_time(now));
    const auto index = find(row.flow, row.payload);
    if (index) return &books_[number(row.flow)].messages[*index];
    fail("altered", row, "it was never sent");
    return nullptr;
}

void Ledger::hand_over(Party party, Message& message, const MessageRow& row) {
    Book& book = books_[number(row.flow)];
    const auto index = static_cast<std::size_t>(&message - book.messages.data());
    std::size_t& newest = book.newest.at(number(party));
    auto& handed_over = message.handed_over.at(number(party));
    if (handed_over) {
        fail("duplicate", row, "first handed over " + at_time(*handed_over));
    } else if (index < newest) {
        fail("reordered", row, "sent " + at_time(message.sent));
    }
    if (row.at - message.sent > book.flow.spec.deadline) {
        fail("late", row, fmt::format("it took {} ms", to_ms(row.at - message.sent)));
    }
    newest = std::max(newest, index);
    handed_over = row.at;
}

void Ledger::acknowledge(Message& message, const MessageRow& row) {
    if (message.disks.size() < 2) {
        fail("unsynced", row, fmt::format("only {} disks had synced it", message.disks.size()));
    }
    message.acknowledged = message.acknowledged.value_or(row.at);
}

void Ledger::fail(const char* kind, const MessageRow& row, const std::string& detail) {
    failures_.add(kind, fmt::format("{} {}: {}", books_[number(row.flow)].flow.name, at_time(row.at), detail));
}

}  // namespace punctual::swarm
