#pragma once

#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "punctual/gateway/batch_log.hpp"

namespace punctual {

/// The directory in force: the newest that this gateway was given, has on its disk or has been sent. Whatever its
/// version, none gives a number to a second name, or brings a revoked key back.
class DirectoryKeeper {
public:
    DirectoryKeeper(const std::shared_ptr<const Directory>& given, const Notes& notes, BatchLog& log);

    /// Puts it in force and on the disk, if it is newer and makes sense. An older one may still add former deadlines.
    bool adopt(const Directory& directory);
    /// The same for the one in the gateway's own folder. It may have been made without a change that this gateway has
    /// missed, so it waits for `follow_folder`, unless it names other gateways: the quorum is then another too.
    bool offer(Instant now, const Directory& given);
    [[nodiscard]] bool has_offer() const { return offer_.has_value(); }
    [[nodiscard]] bool offers(const wire::DirectoryStamp& stamp) const;
    /// The peers' lists have arrived up to `current_to`. If the offer is new and can't be put in force, there is
    /// `trouble`.
    bool follow_folder(Instant current_to);
    /// Returns true if `saved_stamp` has changed. Call it after each write.
    bool note_saving();
    /// A majority has saved the one in force.
    void confirm();
    /// Whether the one in force may still have to give way to another of its version, since no majority is known to
    /// have saved it. A change of gateways or channels never does: only one `apply` at a time makes those.
    [[nodiscard]] bool is_tentative() const { return is_tentative_; }
    /// Puts a rival in the place of tentative lists, of which nothing stays. Returns false if it could not be adopted.
    bool give_way_to(const Directory& rival);
    [[nodiscard]] bool is_confirmed() const { return confirmed_ == directory_; }
    /// Whether its clients have been told of the one in force, and none will ever be told of an earlier one.
    [[nodiscard]] bool is_announced() const { return confirmed_stamp_ == stamp_ && saved_stamp_ == stamp_; }

    /// Returns true on first finding that this peer's numbers mean other names.
    bool finds_clash(Address peer, const Directory& theirs);
    /// Until its next link, nothing that such a peer says of a number can be believed.
    [[nodiscard]] bool clashes_with(Address peer) const { return clashes_.contains(peer); }
    void on_link_up(Address peer) { clashes_.erase(peer); }
    /// With its cure. Empty if there is none.
    [[nodiscard]] const std::string& trouble() const;

    /// The last that was confirmed, or that the gateway started with. Clients hear of no other.
    [[nodiscard]] wire::DirectoryUpdate for_clients() const { return {*confirmed_}; }
    /// Of the one on this disk.
    [[nodiscard]] const wire::DirectoryStamp& saved_stamp() const { return saved_stamp_; }
    [[nodiscard]] const Directory& directory() const { return *directory_; }
    /// The same, for keeping beyond a change.
    [[nodiscard]] std::shared_ptr<const Directory> shared() const { return directory_; }
    /// The disk's lists, if the folder's took their place at the start. It gives them only once.
    std::shared_ptr<const Directory> take_replaced() { return std::exchange(replaced_, nullptr); }
    [[nodiscard]] const wire::DirectoryStamp& stamp() const { return stamp_; }
    /// Null for a flow that is not listed.
    [[nodiscard]] const FlowEntry* entry(FlowId flow) const {
        return number(flow) < entries_.size() ? entries_[number(flow)] : nullptr;
    }
    [[nodiscard]] const FlowSpec* find(FlowId flow) const {
        const FlowEntry* listed = entry(flow);
        return listed != nullptr ? &listed->spec : nullptr;
    }

private:
    struct Offer {
        std::shared_ptr<const Directory> directory;
        std::optional<Instant> since;  ///< Absent if the gateway started with it.
    };

    bool follow(const Directory& given);
    void succeed(Directory next);
    void save();
    void note_tentative();
    void put_in_force(std::shared_ptr<const Directory> directory);
    void keep_names(const Directory& directory);

    BatchLog& log_;
    Buffer names_;  ///< The note of every flow's name, in its stored form, which is the smallest.
    std::shared_ptr<const Directory> directory_;
    std::shared_ptr<const Directory> confirmed_;
    std::shared_ptr<const Directory> replaced_;
    wire::DirectoryStamp confirmed_stamp_;
    bool is_tentative_ = false;
    wire::DirectoryStamp saved_stamp_;
    wire::DirectoryStamp stamp_;
    std::vector<wire::DirectoryStamp> once_in_force_;  ///< Since the start.
    wire::DirectoryStamp followed_;  ///< Of the last given one that was in force. Later changes may have come by wire.
    /// Not while it has an earlier release's lists, which may name gateways that left long ago.
    bool knows_who_leaves_ = true;
    std::optional<Offer> offer_;
    std::string given_trouble_;
    std::map<Address, std::string> clashes_;
    std::vector<const FlowEntry*> entries_;  ///< By flow number, into `directory_`.
};

wire::DirectoryStamp stamp_of(const Directory& directory);

/// What a store needs to tell later how the first version of the lists was changed. None if it has had any lists.
Notes first_lists_notes(const Directory& given, const Notes& stored);

/// The directory in a store's notes, if any, with every flow that they name in its past.
Directory lists_in(const Notes& notes);

}  // namespace punctual
