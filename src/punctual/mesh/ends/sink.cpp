#include "punctual/mesh/ends/sink.hpp"

#include "punctual/mesh/frame/receipts.hpp"
#include "punctual/mesh/frame/short_time.hpp"
#include "punctual/radio/seal.hpp"

namespace punctual::mesh {
namespace {

bool belongs_to(const Message& message, const FlowSpec& flow) {
    return message.kind == Kind::proof || message.is_reading() == (flow.direction == Direction::up);
}

Instant sent_after(Instant now, const FlowSpec& flow, const Message& message) {
    return std::min(message.expires - life_of(message.kind, flow), now);
}

}  // namespace

void Sink::set_directory(const Directory& directory) {
    keys_.set_directory(directory);
    for (std::optional<Listing>& listing : flows_) {
        if (listing) listing->retired = true;
    }
    for (const FlowEntry& entry : directory.flows) {
        const FlowSpec& spec = entry.spec;
        if (number(spec.id) >= flows_.size()) flows_.resize(number(spec.id) + 1);
        flows_[number(spec.id)] = {spec, entry.name, keys_.hardware(spec.device)};
        learn_serial(spec.id, 0);
    }
    former_deadlines_.clear();
    for (const auto& [flow, deadline, until] : directory.past.deadlines) former_deadlines_.emplace(flow, deadline);
}

const Sink::Flow* Sink::find(FlowId flow) { return is_listed(flow) ? find_known(flow) : nullptr; }

bool Sink::is_listed(FlowId flow) const {
    return number(flow) < flows_.size() && flows_[number(flow)] && !flows_[number(flow)]->retired;
}

const Sink::Flow* Sink::find_known(FlowId flow) {
    if (number(flow) >= flows_.size() || !flows_[number(flow)]) return nullptr;
    Listing& listing = *flows_[number(flow)];
    if (!listing.keyed) listing.keyed = std::make_unique<Flow>(keyed(listing.spec, listing));
    return listing.keyed.get();
}

Sink::Flow Sink::keyed(const FlowSpec& spec, const Listing& listing) const {
    const KeyPair keys = keys_.of(spec.device, listing.hardware);
    return {spec, MessageKey(keys.sealing, listing.name),
            keys.other ? std::make_unique<MessageKey>(*keys.other, listing.name) : nullptr};
}

void Sink::set_keys(const PlantKeys& keys) {
    keys_.set(keys);
    for (std::optional<Listing>& listing : flows_) {
        if (listing && listing->keyed) *listing->keyed = keyed(listing->keyed->spec, *listing);
    }
}

void Sink::learn_serial(FlowId flow, Serial serial) {
    if (number(flow) >= windows_.size()) windows_.resize(number(flow) + 1);
    windows_[number(flow)].learn(serial);
}

std::vector<Serial> Sink::latest_serials() const {
    std::vector<Serial> latest(windows_.size());
    std::ranges::transform(windows_, latest.begin(), &SerialWindow::latest);
    return latest;
}

void Sink::note_serial(FlowId flow, Serial serial) {
    const Serial step = flows_[number(flow)]->spec.direction == Direction::up ? serial_stride : serial_block;
    if (serial / step > windows_[number(flow)].latest() / step) listener_.on_serial_news(flow, serial);
    learn_serial(flow, serial);
}

bool Sink::believe(KeyDoubt& doubt, FlowId flow, const Contents& contents, std::optional<Serial> serial, Instant sent) {
    SerialWindow& window = windows_[number(flow)];
    if (!serial && !window.is_plausible(contents)) doubt.on_noise();
    if (!serial || !doubt.on_fit()) return false;
    note_serial(flow, *serial);
    window.on_heard(*serial, sent);
    return true;
}

void Sink::match_deadline(Instant now, const Message& reading) {
    const auto [first, end] = former_deadlines_.equal_range(reading.flow);
    if (first == end || find(reading.flow) == nullptr) return;
    Listing& listing = *flows_[number(reading.flow)];
    const auto fits = [&](Duration deadline) {
        FlowSpec spec = listing.spec;
        spec.deadline = deadline;
        const auto opens = [&](const MessageKey* key) {
            return key != nullptr && serial_of(now, spec, reading, key->open(reading, spec));
        };
        if (!opens(&listing.keyed->key) && !opens(listing.keyed->other_key.get())) return false;
        listing.keyed->spec = spec;
        return true;
    };
    if (fits(listing.spec.deadline)) {
        former_deadlines_.erase(first, end);
        return;
    }
    for (auto former = first; former != end && !fits(former->second);) ++former;
}

std::optional<Serial> Sink::serial_of(Instant now, const FlowSpec& spec, const Message& message,
                                      const Contents& contents) const {
    if (message.kind == Kind::proof) {
        const std::optional<ProofBody> body = decode_proof(contents.payload);
        if (!body) return std::nullopt;
        if (body->report)
            return contents.is_of(body->report->next_serial) ? std::optional(body->report->next_serial) : std::nullopt;
    }
    return windows_[number(message.flow)].find(message, contents, spec, sent_after(now, spec, message));
}

bool Sink::on_message(Instant now, const Message& message) {
    if (message.is_reading()) match_deadline(now, message);
    const Flow* flow = message.kind == Kind::proof ? find_known(message.flow) : find(message.flow);
    if (flow != nullptr) {
        const bool has_other_key =
            flow->other_key && serial_of(now, flow->spec, message, flow->other_key->open(message, flow->spec));
        const auto take = message.kind == Kind::proof ? &Sink::take_proof : &Sink::take_payload;
        if ((this->*take)(now, *flow, message,
                          (has_other_key ? *flow->other_key : flow->key).open(message, flow->spec))) {
            keys_.on_heard(flow->spec.device, has_other_key);
            return true;
        }
    }
    drops_.on_drop(message.flow, DropReason::bad_tag);
    return false;
}

std::optional<Tag> Sink::expected_tag(const Message& reading) { return tag_for(reading, true); }

std::optional<Tag> Sink::other_tag(const Message& reading) { return tag_for(reading, false); }

std::optional<Tag> Sink::tag_for(const Message& reading, bool likeliest) {
    const Flow* flow = reading.kind == Kind::proof ? find_known(reading.flow) : find(reading.flow);
    if (flow == nullptr || !belongs_to(reading, flow->spec)) return std::nullopt;
    const MessageKey* key = keys_.uses_other(flow->spec.device) == likeliest ? flow->other_key.get() : &flow->key;
    const Instant sent = reading.expires - life_of(reading.kind, flow->spec);
    const std::optional<Serial> serial = windows_[number(reading.flow)].guess(reading, sent);
    return serial && key != nullptr ? std::optional(key->tag_for(reading, flow->spec, *serial)) : std::nullopt;
}

bool Sink::take_proof(Instant now, const Flow& flow, const Message& message, const Contents& contents) {
    const std::optional<ProofBody> body = decode_proof(contents.payload);
    const Instant sent = sent_after(now, flow.spec, message);
    const std::optional<Serial> serial = serial_of(now, flow.spec, message, contents);
    Listing& listing = *flows_[number(message.flow)];
    KeyDoubt& doubt = body && body->report ? listing.reports : listing.proofs;
    if (!believe(doubt, message.flow, contents, serial, sent)) return false;
    Proof proof{.flow = message.flow, .next_serial = *serial, .sent_after = sent, .short_gap = body->short_gap};
    proof.weak_hop = message.weak_hop;
    if (body->report) {
        proof.path = body->report->path;
        proof.boot = body->report->boot;
        proof.sending = body->report->sending;
        if (on_held_) on_held_(now, {message.flow, body->report->state, body->report->spare});
    }
    if (body->is_heartbeat()) proof.verdict = body->verdict;
    if (is_listed(message.flow)) listener_.on_proof(now, proof);
    if (body->siblings.empty()) return true;
    // Their serials are known only now.
    for (const ProofBody::Sibling& sibling : decode_proof(contents.payload, *serial).value_or(ProofBody{}).siblings)
        take_sibling(now, sibling, listing, proof);
    return true;
}

void Sink::take_sibling(Instant now, const ProofBody::Sibling& sibling, const Listing& signer, Proof proof) {
    if (!is_listed(sibling.flow)) return;
    const Listing& listing = *flows_[number(sibling.flow)];
    // A device speaks for its own flows alone.
    if (listing.spec.device != signer.spec.device || listing.hardware != signer.hardware ||
        listing.spec.direction != Direction::up)
        return drops_.on_drop(sibling.flow, DropReason::bad_tag);
    note_serial(sibling.flow, sibling.next_serial);
    windows_[number(sibling.flow)].on_heard(sibling.next_serial, proof.sent_after);
    proof.flow = sibling.flow;
    proof.next_serial = sibling.next_serial;
    proof.verdict = sibling.verdict;
    listener_.on_proof(now, proof);
}

bool Sink::take_payload(Instant now, const Flow& flow, const Message& message, const Contents& contents) {
    if (!belongs_to(message, flow.spec)) return false;
    const Instant sent = sent_after(now, flow.spec, message);
    const std::optional<Serial> serial = serial_of(now, flow.spec, message, contents);
    const bool believed = believe(flows_[number(message.flow)]->payloads, message.flow, contents, serial, sent);
    windows_[number(message.flow)].on_reading(believed);
    if (!believed) return false;
    Proof proof{.flow = message.flow, .next_serial = *serial, .sent_after = sent, .weak_hop = message.weak_hop};
    if (message.weak_hop || message.kind == Kind::late_reading) listener_.on_proof(now, proof);
    if (message.kind == Kind::late_reading) {
        // Between them, the two say when it was sent. A slow flow would else be marked for what it might have lost.
        ++proof.next_serial;
        listener_.on_proof(now, proof);
        return true;
    }
    // Each hop has aged it by as much as that hop may have taken, which nothing here can tell from what it did take.
    const Duration uncertainty = now - sent;
    if (message.is_reading()) {
        listener_.on_arrival(now, {message.flow, *serial, contents.payload, sent, uncertainty, !message.is_spare()});
        return true;
    }
    for (const Receipt& receipt : receipts_in(contents.payload, message.bundled, *serial, sent)) {
        listener_.on_arrival(now, {message.flow, receipt.serial, receipt.payload, receipt.at,
                                   uncertainty + (receipt.serial < *serial ? bundle_age_unit : 0us)});
    }
    return true;
}

}  // namespace punctual::mesh
