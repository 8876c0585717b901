#include "punctual/gateway/revocations.hpp"

#include <algorithm>
#include <boost/algorithm/string.hpp>

namespace punctual {
namespace {

constexpr const char* revoked_note = "revoked";
constexpr const char* revoked_text = "this client's credential has been revoked";
constexpr const char* no_quorum_text =
    "it hears too few gateways that have caught up to know which clients are revoked";
constexpr const char* unsure_text =
    "every gateway has started from a backup, and may lack later revocations: run `punctual renew` where the state "
    "folder is, or if that is lost, delete revoked.unsure in a gateway's folder";
/// Above a controller's first messages in the largest plant. A client that is turned away says all again.
constexpr std::size_t most_held_bytes = 1 << 20;
/// Every link waits for a moment, which is no trouble to report.
constexpr Duration usual_wait = 3 * beat_period;

}  // namespace

std::string revoked_name(const std::string& name) {
    return boost::to_lower_copy(boost::trim_copy(name, std::locale::classic()), std::locale::classic());
}

Revocations::Revocations(const Notes& notes, Neighbours neighbours) : gateway_(std::move(neighbours)) {
    if (const auto kept = find_note<std::vector<std::string>>(notes, revoked_note)) {
        names_.insert(kept->begin(), kept->end());
    }
}

void Revocations::revoke(Instant now, const std::vector<std::string>& names, const std::string& author) {
    const std::size_t known = names_.size();
    for (const std::string& name : names) {
        const auto [added, is_new] = names_.insert(revoked_name(name));
        // A disk that is catching up is also told of revocations that were recorded long ago.
        if (is_new && !author.empty() && gateway_.quorum.whole())
            gateway_.audit.record(now, wire::AuditEvent::revocation, author, {harmless(*added)}, *added);
    }
    if (names_.size() == known) return;
    gateway_.log.set_note(revoked_note, to_note(this->names()));
    gateway_.ring.send_to_all(wire::Revoked{this->names()});
    gateway_.clients.turn_away_if(now, std::bind_front(&Revocations::has, this), revoked_text);
}

Instant Revocations::known_to(Instant now) const {
    return gateway_.quorum.is_unsure() ? Instant::min() : gateway_.quorum.current_to(now);
}

void Revocations::on_client_link(Instant now, Clients::Client& client) {
    if (has(client.peer)) return gateway_.clients.turn_away(now, client, revoked_text);
    if (client.peer.needs_no_quorum || known_to(now) >= now) return;
    waiting_[client.link] = {now};
    gateway_.quorum.poll(now);
}

bool Revocations::hold(Instant now, Clients::Client& client, ByteView message) {
    const auto found = waiting_.find(client.link);
    if (found == waiting_.end()) return false;
    Waiting& waiting = found->second;
    waiting.bytes += sizeof(Buffer) + message.size();
    if (waiting.bytes <= most_held_bytes) {
        waiting.messages.emplace_back(message.begin(), message.end());
    } else if (client.refusal.empty()) {
        gateway_.clients.turn_away(now, client, no_quorum_text);
    }
    return true;
}

void Revocations::let_in(Instant now) {
    const Instant current_to = known_to(now);
    for (auto each = waiting_.begin(); each != waiting_.end();) {
        const auto next = std::next(each);
        if (each->second.since <= current_to) {
            const auto entry = waiting_.extract(each);
            for (const Buffer& message : entry.mapped().messages) gateway_.resume(now, entry.key(), view(message));
        }
        each = next;
    }
}

void Revocations::tick(Instant now) {
    std::erase_if(waiting_, [this](const auto& entry) { return gateway_.clients.find(entry.first) == nullptr; });
    if (!waiting_.empty()) {
        // A disk that was not whole at the last poll, this one's too, may be so by now.
        gateway_.quorum.poll(now);
        let_in(now);
    }
    std::vector<LinkId> readers;
    for (const Clients::Client& client : gateway_.clients.all()) {
        const bool leased = !client.peer.permit.may_command && !client.peer.needs_no_quorum;
        if (leased && client.refusal.empty() && !waiting_.contains(client.link)) readers.push_back(client.link);
    }
    if (readers.empty()) return;
    gateway_.quorum.renew(now);
    if (known_to(now) > now - ReadQuorum::lease) return;
    for (const LinkId link : readers) gateway_.clients.turn_away(now, *gateway_.clients.find(link), no_quorum_text);
}

std::string Revocations::obstacle(Instant now, std::optional<LinkId> link) const {
    const auto waits_long = [&](const auto& entry) {
        return link.value_or(entry.first) == entry.first && now - entry.second.since >= usual_wait;
    };
    if (std::ranges::none_of(waiting_, waits_long)) return {};
    const bool hears_enough = gateway_.quorum.current_to(now) != Instant::min();
    return hears_enough && gateway_.quorum.is_unsure() ? unsure_text : no_quorum_text;
}

bool Revocations::saved() const { return gateway_.log.has_saved(revoked_note); }

}  // namespace punctual
