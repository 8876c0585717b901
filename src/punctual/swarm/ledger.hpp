#pragma once

#include <set>
#include <unordered_map>

#include "punctual/record/rows.hpp"
#include "punctual/sim/tap.hpp"
#include "punctual/swarm/failures.hpp"

namespace punctual::swarm {

/// The controllers that hand-overs are checked for. Each is the same party after a restart.
enum class Party : std::uint8_t { primary, standby };

/// Follows every message from its sending to the disks and to each hand-over, and checks each hand-over at its
/// instant. It shares no logic with the protocol or with the report, and knows messages by their payloads alone.
class Ledger final : public sim::Tap {
public:
    struct Message {
        TrueTime sent;
        Party issuer = Party::primary;
        std::uint32_t tenure = 0;  ///< Of a command: which time in charge of the valve it belongs to.
        std::set<std::size_t> disks;
        /// A reading's to each party. A command's to its valve is in its issuer's place.
        std::array<std::optional<TrueTime>, 2> handed_over;
        std::optional<TrueTime> acknowledged;  ///< When a controller first had the reading, or the receipt.
        bool turned_down = false;              ///< A command that never left its controller, which was not in charge.

        [[nodiscard]] bool arrived() const { return handed_over[0] || handed_over[1]; }
    };

    Ledger(const Directory& directory, Failures& failures);

    /// `now` is the true time, which the row must state.
    void at_device(TrueTime now, const MessageRow& row);
    void at_controller(TrueTime now, Party party, const MessageRow& row);
    void took_charge(Party party, FlowId flow);
    void failed_safe(TrueTime now, FlowId flow) { books_[number(flow)].fail_safes.push_back(now); }
    void device_started(TrueTime now, Address device);
    void turned_down(FlowId flow, ByteView payload);
    void on_synced(TrueTime now, std::size_t gateway, ByteView entry) override;

    /// In the order of their sending.
    [[nodiscard]] const std::vector<Message>& messages(FlowId flow) const { return books_[number(flow)].messages; }
    /// When the valve's watchdog fired.
    [[nodiscard]] const std::vector<TrueTime>& fail_safes(FlowId flow) const { return books_[number(flow)].fail_safes; }
    /// When the flow's device started, the first time too.
    [[nodiscard]] const std::vector<TrueTime>& starts(FlowId flow) const { return books_[number(flow)].starts; }
    [[nodiscard]] std::optional<std::size_t> find(FlowId flow, ByteView payload) const;
    [[nodiscard]] bool ever_in_charge(Party party, FlowId flow) const {
        return books_[number(flow)].tenure.at(number(party)) != 0;
    }
    [[nodiscard]] std::uint64_t torn_entries() const { return torn_entries_; }

private:
    struct Book {
        FlowEntry flow;
        std::vector<Message> messages;
        std::vector<TrueTime> fail_safes;
        std::vector<TrueTime> starts;
        std::unordered_map<std::string, std::size_t> by_payload;
        std::unordered_map<Serial, std::size_t> by_serial;
        std::array<std::size_t, 2> newest{};
        std::array<std::uint32_t, 2> tenure{};
        std::uint32_t tenure_at_valve = 0;
        std::set<std::uint32_t> fenced_tenures;
    };

    void sent(Party issuer, const MessageRow& row);
    /// Null, and a failure, for what was never sent.
    Message* known(TrueTime now, const MessageRow& row);
    void hand_over(Party party, Message& message, const MessageRow& row);
    void acknowledge(Message& message, const MessageRow& row);
    void fail(const char* kind, const MessageRow& row, const std::string& detail);

    Failures& failures_;
    std::vector<Book> books_;
    std::uint32_t tenures_ = 0;
    std::uint64_t torn_entries_ = 0;
};

}  // namespace punctual::swarm
