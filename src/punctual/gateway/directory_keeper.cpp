#include "punctual/gateway/directory_keeper.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "punctual/core/directory_sense.hpp"
#include "punctual/core/lineage.hpp"
#include "punctual/core/membership.hpp"
#include "punctual/gateway/stored_messages.hpp"
#include "punctual/migration/store_notes.hpp"
#include "punctual/wire/list_rules.hpp"

namespace punctual {
namespace {

constexpr const char* directory_note = "directory";
constexpr const char* first_note = "directory-first";
constexpr const char* followed_note = "directory-followed";
/// The last confirmed lists, while those in force are tentative.
constexpr const char* confirmed_note = "directory-confirmed";

}  // namespace

wire::DirectoryStamp stamp_of(const Directory& directory) {
    // The first version comes from each gateway's own files, and is never sent.
    if (directory.version <= 1) return {directory.version, 0};
    const Directory lists = lists_of(directory);
    Buffer bytes = encoded(lists);
    // Stores hold stamps, so lists keep the checksum that they had in earlier releases.
    bytes.resize(bytes.size() - encoded(lists.unlabelled).size() - encoded(lists.last_rows).size());
    if (lists.membership == Membership{} && lists.band == ChannelList{})
        bytes.resize(bytes.size() - encoded(lists.membership).size() - encoded(lists.band).size());
    return {directory.version, checksum(bytes)};
}

Notes first_lists_notes(const Directory& given, const Notes& stored) {
    if (given.version != 1 || stored.contains(directory_note) || stored.contains(first_note)) return {};
    return {{first_note, to_note(given)}};
}

Directory lists_in(const Notes& notes) {
    const auto names = notes.find(flow_names_note);
    return *with_past_flows(
        std::make_shared<const Directory>(find_note<Directory>(notes, directory_note).value_or(Directory{})),
        names != notes.end() ? flow_names_in(names->second) : FlowNames{});
}

DirectoryKeeper::DirectoryKeeper(const std::shared_ptr<const Directory>& given, const Notes& notes, BatchLog& log)
    : log_(log) {
    if (const auto names = notes.find(flow_names_note); names != notes.end()) names_ = names->second;
    followed_ = find_note<wire::DirectoryStamp>(notes, followed_note).value_or(wire::DirectoryStamp{});
    std::optional<Directory> kept = find_note<Directory>(notes, directory_note);
    // The first change in its files waits for the peers like any later one, since they may have made it already.
    if (!kept && given->version > 1) {
        kept = find_note<Directory>(notes, first_note);
        if (kept && !clash(*kept, *given).empty()) kept.reset();
        if (kept) followed_ = stamp_of(*kept);
    }
    put_in_force(
        with_past_flows(kept ? std::make_shared<const Directory>(std::move(*kept)) : given, flow_names_in(names_)));
    if (kept) {
        // A torn write has saved this note without the lists that it speaks of.
        if (followed_.version > stamp_.version) followed_ = stamp_;
        // An earlier release did not note which it had followed.
        knows_who_leaves_ = followed_.version > 0;
        if (followed_.version == 0 && given->version < stamp_.version) followed_ = stamp_of(*given);
        if (knows_who_leaves_ && stamp_of(*given) != followed_ && same_gateways(*given, *directory_)) {
            offer_ = {given, std::nullopt};
        } else if (auto before = directory_; follow(*given)) {
            replaced_ = std::move(before);
        }
        knows_who_leaves_ = true;
    } else {
        followed_ = stamp_;
        // Every later version descends from the first.
        if (stamp_.version > 1) save();
    }
    confirm();
    if (auto earlier = find_note<std::optional<Directory>>(notes, confirmed_note).value_or(std::nullopt)) {
        is_tentative_ = true;
        if (followed_ != stamp_) {
            confirmed_ = std::make_shared<const Directory>(std::move(*earlier));
            confirmed_stamp_ = stamp_of(*confirmed_);
        }
        note_tentative();
    }
    saved_stamp_ = stamp_;
}

void DirectoryKeeper::confirm() {
    std::tie(confirmed_, confirmed_stamp_) = std::tie(directory_, stamp_);
    note_tentative();
}

void DirectoryKeeper::note_tentative() {
    const bool tentative = confirmed_ && confirmed_stamp_ != stamp_ && same_gateways(*confirmed_, *directory_) &&
                           confirmed_->band == directory_->band;
    if (std::exchange(is_tentative_, tentative) != tentative)
        log_.set_note(confirmed_note, to_note(tentative ? std::optional(std::cref(*confirmed_)) : std::nullopt));
}

bool DirectoryKeeper::give_way_to(const Directory& rival) {
    if (!makes_sense(rival) || !clash(*confirmed_, rival).empty()) return false;
    // The confirmed lists, with their past, have every name that is to stay.
    FlowNames names;
    for (const RemovedFlow& flow : confirmed_->past.flows) names.emplace(flow.id, flow.name);
    names_ = to_flow_names_note(names);
    log_.set_note(flow_names_note, names_);
    put_in_force(confirmed_);
    given_trouble_.clear();
    succeed(rival);
    return true;
}

bool DirectoryKeeper::adopt(const Directory& directory) {
    if (!makes_sense(directory) || !clash(*directory_, directory).empty()) return false;
    if (stamp_of(directory) > stamp_) {
        succeed(directory);
        return true;
    }
    Directory next = *directory_;
    inherit(next, directory);
    if (next.past.deadlines == directory_->past.deadlines) return false;
    succeed(std::move(next));
    return true;
}

bool DirectoryKeeper::offer(Instant now, const Directory& given) {
    const bool waits = stamp_of(given) != followed_ && same_gateways(given, *directory_);
    const std::optional<Instant> since = offer_ ? offer_->since : now;
    offer_.reset();
    if (waits) offer_ = {std::make_shared<const Directory>(given), since};
    return !waits && follow(given);
}

bool DirectoryKeeper::offers(const wire::DirectoryStamp& stamp) const {
    return offer_ && stamp_of(*offer_->directory) == stamp;
}

bool DirectoryKeeper::follow_folder(Instant current_to) {
    if (!offer_ || current_to == Instant::min() || current_to < offer_->since) return false;
    const Offer offer = *std::exchange(offer_, std::nullopt);
    const bool changed = follow(*offer.directory);
    // The first clients must not be given the lists from before the start, and a power cut leaves the folder's.
    if (!offer.since && changed) confirm();
    return changed;
}

bool DirectoryKeeper::follow(const Directory& given) {
    constexpr std::string_view cure = "run `punctual apply`, and then copy the folders of the parts again";
    given_trouble_.clear();
    const wire::DirectoryStamp stamp = stamp_of(given);
    if (stamp == followed_) return false;
    if (const std::string words = clash(*directory_, given); !words.empty()) {
        given_trouble_ = fmt::format("it ignores the lists in its folder, where {}: {}", words, cure);
        return false;
    }
    const bool same = same_lists(given, *directory_);
    if (!same && given.version < stamp_.version) {
        // `apply` may make its next change before the gateway has looked at its folder.
        if (std::ranges::count(once_in_force_, stamp) > 0) return false;
        given_trouble_ = fmt::format("it ignores the lists in its folder, since they are version {} and it has {}: {}",
                                     given.version, stamp_.version, cure);
        return false;
    }
    followed_ = stamp;
    // Even the same lists may come with more of the past.
    Directory next = given.version < stamp_.version ? *directory_ : given;
    next.version = std::max(next.version, stamp_.version + (same ? 0 : 1));
    const wire::DirectoryStamp before = stamp_;
    succeed(std::move(next));
    return stamp_ != before;
}

bool DirectoryKeeper::finds_clash(Address peer, const Directory& theirs) {
    const std::string words = clash(*directory_, theirs);
    if (words.empty()) return false;
    const auto device = std::ranges::find(directory_->devices, peer, &DeviceEntry::address);
    const std::string trouble = fmt::format(
        "it does not work with {}, in whose lists {}: stop whichever began with an empty disk, run `punctual apply`, "
        "and start that one from its new folder, with no disk",
        device != directory_->devices.end() ? device->name : "a new gateway", words);
    return clashes_.emplace(peer, trouble).second;
}

const std::string& DirectoryKeeper::trouble() const {
    return clashes_.empty() ? given_trouble_ : clashes_.begin()->second;
}

void DirectoryKeeper::succeed(Directory next) {
    // That is a change of its own, which has to reach the others.
    if (!replace_revoked_keys(next, *directory_).empty()) ++next.version;
    if (knows_who_leaves_) inherit_departures(next, *directory_);
    inherit(next, *directory_);
    // A sensor with an old file then goes unheard, but lists that fit no message would shut every client out.
    if (!next.past.deadlines.empty() && !flaw_in_size(next).empty()) next.past.deadlines.clear();
    put_in_force(std::make_shared<const Directory>(std::move(next)));
    save();
}

void DirectoryKeeper::save() {
    log_.set_note(directory_note, to_note(*directory_));
    log_.set_note(followed_note, to_note(followed_));
    note_tentative();
}

bool DirectoryKeeper::note_saving() {
    if (saved_stamp_ == stamp_ || !log_.has_saved(directory_note)) return false;
    saved_stamp_ = stamp_;
    return true;
}

void DirectoryKeeper::keep_names(const Directory& directory) {
    FlowNames names = flow_names_in(names_);
    const std::size_t known = names.size();
    for (const FlowEntry& flow : directory.flows) names.emplace(flow.spec.id, flow.name);
    if (names.size() == known) return;
    names_ = to_flow_names_note(names);
    log_.set_note(flow_names_note, names_);
}

void DirectoryKeeper::put_in_force(std::shared_ptr<const Directory> directory) {
    directory_ = std::move(directory);
    keep_names(*directory_);
    log_.reserve_room_for(directory_->flows);
    stamp_ = once_in_force_.emplace_back(stamp_of(*directory_));
    entries_.clear();
    for (const FlowEntry& flow : directory_->flows) {
        entries_.resize(std::max(entries_.size(), std::size_t{number(flow.spec.id)} + 1));
        entries_[number(flow.spec.id)] = &flow;
    }
}

}  // namespace punctual
