#include "punctual/gateway/access_control.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "punctual/core/term.hpp"

namespace punctual {
namespace {

// Leaves room for a batch in a repair page.
constexpr std::size_t max_notes_bytes = std::size_t{4} << 20;
// A gateway may hear that a holder has let go, or has no way, a little later than the next controller did.
constexpr Duration usual_hold_back = 1s;

template <class Message, class... Kinds>
constexpr bool is_one_of = (std::is_same_v<Message, Kinds> || ...);

}  // namespace

std::string issuer_name(const Peer& client, std::string_view caller) {
    return wire::issuer_name(client.name, harmless(caller));
}

bool AccessControl::admit(Instant now, Client& client, wire::ToGateway& message) {
    const Permit& permit = client.peer.permit;
    const auto judge = [&]<class Message>(Message& said) {
        using namespace wire;
        if constexpr (is_one_of<Message, ClockBeat>) {
            return true;
        } else if constexpr (is_one_of<Message, Hello, Command, HistoryRequest>) {
            return vet(now, client, said);
        } else if constexpr (is_one_of<Message, CheckpointsWanted, StatusesWanted, LinksWanted, LastArrivalsWanted,
                                       OwnRefusal, ScanRequest>) {
            return require(now, client, client.peer.may_read, "read");
        } else if constexpr (is_one_of<Message, DirectoryUpdate>) {
            return require(now, client, permit.may_configure && !client.scope.is_limited(), "change the plant");
        } else {
            // An observer's checkpoints are kept apart, and reach only the observers that have its credential.
            const bool is_own_budget = is_one_of<Message, Checkpoints, CheckpointsKept, CheckpointsWithheld> &&
                                       client.hello && client.hello->observer;
            if (!require(now, client, permit.may_command || is_own_budget, "act as a controller")) return false;
            if constexpr (is_one_of<Message, Grants>) {
                std::erase_if(said.grants, [&](const Grant& grant) {
                    return grant.state != FlowState::closed && !client.scope.has(grant.flow);
                });
            }
            if constexpr (is_one_of<Message, Statuses>) client.scope.keep(said.flows);
            if constexpr (is_one_of<Message, Interests, Claims, Checkpoints, wire::Notes>)
                return vet(now, client, said);
            return true;
        }
    };
    return std::visit(judge, message);
}

bool AccessControl::require(Instant now, const Client& client, bool is_allowed, std::string_view deed,
                            std::optional<FlowId> flow) {
    if (!is_allowed)
        gateway_.audit.refuse(now, client.peer.name,
                              fmt::format("may not {}{}", deed, flow ? " " + name_of(*flow) : ""));
    return is_allowed;
}

bool AccessControl::vet(Instant now, Client& client, wire::Hello& hello) {
    const Peer& peer = client.peer;
    // A link with a controller's number stands in for that controller's earlier one.
    const auto owns_the_number = [&](const Client& other) {
        return other.hello && !other.hello->observer && other.hello->controller == hello.controller &&
               other.peer.name != peer.name;
    };
    if (!peer.may_read) {
        gateway_.clients.turn_away(now, client, "this client's certificate has no right to read");
    } else if (!hello.observer && !peer.permit.may_command) {
        gateway_.clients.turn_away(now, client, "this client's certificate has no right to command");
    } else if (!hello.observer && std::ranges::any_of(gateway_.clients.all(), owns_the_number)) {
        gateway_.clients.turn_away(now, client, "this client gives another controller's number as its own");
    }
    end_if_expired(now, client);
    hello.name = peer.name;
    return client.refusal.empty();
}

bool AccessControl::vet(Instant now, const Client& client, wire::Command& command) {
    const FlowId valve = command.flow;
    return require(now, client, client.peer.permit.may_command && client.scope.has(valve), "command", valve) &&
           require(now, client, !would_oust(now, client, valve, term_of(command.serial)), "take over", valve);
}

bool AccessControl::vet(Instant now, const Client& client, wire::Interests& news) {
    std::erase_if(news.interests, [&](const wire::Interest& interest) {
        held_back_.erase({client.link, interest.valve});
        const bool lets_go = interest.stance == wire::Stance::none;
        if (!require(now, client, lets_go || client.scope.has(interest.valve), "command", interest.valve)) return true;
        if (must_wait(now, client, interest)) {
            held_back_[{client.link, interest.valve}] = {interest, now + usual_hold_back};
            return true;
        }
        record_charge(now, client, interest);
        return false;
    });
    return true;
}

// A claim or a checkpoint of a later term would make the holder give the valve up.
bool AccessControl::vet(Instant now, const Client& client, wire::Claims& claims) {
    claims.controller = client.peer.name;
    if (client.hello) claims.instance = client.hello->controller;
    client.scope.keep(claims.written);
    claims.open = client.scope.among(std::move(claims.open));
    std::erase_if(claims.claims, [&](const wire::Claim& claim) {
        const Term term = term_of(claim.next_serial);
        if (!client.scope.has(claim.flow) || would_oust(now, client, claim.flow, term)) return true;
        if (claim.stranded) {
            stranded_[claim.flow] = std::max(stranded_[claim.flow], term);
        } else if (const auto known = stranded_.find(claim.flow); known != stranded_.end() && known->second <= term) {
            stranded_.erase(known);
        }
        return false;
    });
    return true;
}

bool AccessControl::vet(Instant now, const Client& client, wire::Checkpoints& news) {
    const auto is_of_valve = [this](const wire::Checkpoint& saved) {
        const FlowSpec* flow = gateway_.directory.find(saved.flow);
        return flow != nullptr && flow->direction == Direction::down;
    };
    const bool is_allowed = client.peer.permit.may_command || std::ranges::none_of(news.checkpoints, is_of_valve);
    if (!require(now, client, is_allowed, "act as a controller")) return false;
    std::erase_if(news.checkpoints, [&](const wire::Checkpoint& saved) {
        return !client.scope.had_lately(saved.flow) || would_oust(now, client, saved.flow, term_of(saved.next_serial));
    });
    return true;
}

bool AccessControl::vet(Instant now, const Client& client, wire::Notes& notes) {
    using enum wire::RowKind;
    const auto is_gateways_word = [](const wire::HistoryRow& row) {
        return row.kind == arrival || row.kind == fail_safe || row.kind == audit || row.kind == valve_start;
    };
    if (!require(now, client, std::ranges::none_of(notes.rows, is_gateways_word), "write what only gateways do") ||
        encoded(notes).size() > max_notes_bytes)
        return false;
    // The rest is stored, or a controller whose flow has just left its loop could store nothing any more.
    std::erase_if(notes.rows, [&](const wire::HistoryRow& row) {
        const bool is_of_gateway = row.kind == gateway || (row.kind == dropped && row.code == number(gateway));
        return !is_of_gateway &&
               !require(now, client, client.scope.had_lately(row.flow), "write the history of", row.flow);
    });
    const std::string own = wire::issuer_name(client.peer.name, "?");
    const std::string_view for_caller(own.data(), own.size() - 1);
    for (wire::HistoryRow& row : notes.rows) {
        if ((row.kind == command || row.kind == carried) && row.text != client.peer.name &&
            !row.text.starts_with(for_caller))
            row.text = issuer_name(client.peer, row.text);
    }
    return true;
}

bool AccessControl::vet(Instant now, const Client& client, const wire::HistoryRequest& request) {
    const bool is_of_gateway = request.kind == wire::RowKind::gateway && !request.with_carried && !request.with_changes;
    return require(now, client, client.peer.may_read && (is_of_gateway || client.scope.has(request.flow)), "read",
                   request.flow);
}

bool AccessControl::would_oust(Instant now, const Client& client, FlowId valve, Term term) {
    if (client.peer.permit.may_take_over) return false;
    const wire::Owner owner = gateway_.owners.owner(valve);
    const bool is_own = client.hello && client.hello->controller == owner.controller;
    if (is_own || owner.interest.stance != wire::Stance::holds || term < owner.interest.term) return false;
    const auto stranded = stranded_.find(valve);
    if (stranded != stranded_.end() && stranded->second == owner.interest.term) return false;
    // A majority that has lost the holder may have granted the valve anew.
    return gateway_.ring.quorum().meets_every_majority([&](Address gateway) {
        const Ring::Member* peer = gateway_.ring.find(gateway);
        if (peer == nullptr) return true;
        gateway_.ring.take_interest(gateway, now + usual_hold_back);
        if (!peer->answers(now)) return peer->link && !peer->lost_at;
        return std::ranges::count(peer->pong.controllers, owner.controller, &wire::HeardController::instance) > 0;
    });
}

bool AccessControl::must_wait(Instant now, const Client& client, const wire::Interest& interest) {
    return (interest.stance == wire::Stance::ousts || is_holding(interest.stance)) &&
           would_oust(now, client, interest.valve, interest.term);
}

void AccessControl::record_charge(Instant now, const Client& client, const wire::Interest& interest) {
    if (interest.stance != wire::Stance::holds || !client.hello) return;
    const wire::Owner owner = gateway_.owners.owner(interest.valve);
    if (interest.term < owner.interest.term) return;
    const std::string former = std::exchange(last_holders_[interest.valve], client.peer.name);
    // A holder says again what it holds on each new link. That is news only if this gateway knew of another.
    const bool is_own = owner.controller == client.hello->controller;
    const bool has_won = is_own && is_asking(owner.interest.stance) && !owner.interest.resumes;
    const bool displaces = !is_own && owner.interest.stance == wire::Stance::holds;
    if (!has_won && !displaces) return;
    // Without that right it can only have replaced one that had failed, in a vote that this gateway has missed.
    const bool ousts = (displaces && client.peer.permit.may_take_over) || owner.interest.stance == wire::Stance::ousts;
    const std::string valve = name_of(interest.valve);
    gateway_.audit.record(now, ousts ? wire::AuditEvent::takeover : wire::AuditEvent::charge, client.peer.name,
                          {ousts && !former.empty() ? fmt::format("{} from {}", valve, former) : valve},
                          fmt::format("{} {}", number(interest.valve), interest.term));
}

void AccessControl::end_if_expired(Instant now, Client& client) {
    const std::optional<UtcTime>& until = client.peer.permit.until;
    if (client.refusal.empty() && until && gateway_.clock.utc(now) >= *until)
        gateway_.clients.turn_away(now, client, "this client's credential ended at " + to_the_second(*until));
}

void AccessControl::tick(Instant now) {
    for (const Client& client : gateway_.clients.all()) {
        Client& own = *gateway_.clients.find(client.link);
        own.scope.tick();
        if (client.peer.permit.until) end_if_expired(now, own);
    }
    std::erase_if(held_back_, [&](auto& each) {
        const Client* client = gateway_.clients.find(each.first.first);
        HeldBack& held = held_back_.at(each.first);
        if (client == nullptr || !client->refusal.empty()) return true;
        if (!must_wait(now, *client, held.interest)) {
            record_charge(now, *client, held.interest);
            gateway_.resume(now, *client, {{held.interest}});
            return true;
        }
        if (!require(now, *client, now < held.refuse_at, "take over", held.interest.valve)) held.refuse_at = never;
        return false;
    });
}

std::string AccessControl::name_of(FlowId flow) const {
    if (flow == wire::audit_flow) return "the audit trail";
    const FlowEntry* listed = gateway_.directory.entry(flow);
    return listed != nullptr ? listed->name : fmt::format("flow number {}", number(flow));
}

}  // namespace punctual
