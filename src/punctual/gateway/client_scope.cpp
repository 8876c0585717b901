#include "punctual/gateway/client_scope.hpp"

#include "punctual/core/names.hpp"
#include "punctual/core/overloaded.hpp"

namespace punctual {
namespace {

void keep(auto& items, const std::set<FlowId>& flows) {
    std::erase_if(items, [&](const auto& item) { return !flows.contains(item.flow); });
}

template <class Message, class... Kinds>
concept OneOf = (std::same_as<Message, Kinds> || ...);

/// Listed one by one, so that a new message does not compile until it has been thought about here.
template <class Message>
concept NamesNoFlow = OneOf<Message, wire::Hello, ClockBeat, wire::CheckpointsKept, wire::CheckpointsWithheld,
                            wire::CheckpointsWanted, wire::LinksWanted>;

}  // namespace

ClientScope::ClientScope(const std::vector<std::string>& names) {
    for (const std::string& name : names) names_.insert(folded(name));
}

void ClientScope::follow(Directory& lists) {
    std::erase_if(lists.flows, [&](const FlowEntry& flow) {
        return !names_.contains(folded(flow.name)) && (flow.loop.empty() || !names_.contains(folded(flow.loop)));
    });
    flows_.clear();
    for (const FlowEntry& flow : lists.flows) flows_.insert(flow.spec.id);
    ever_.insert(flows_.begin(), flows_.end());
    keep(lists.ranges, flows_);
    keep(lists.instruments.listed, flows_);
}

bool ClientScope::confine(wire::ToGateway& message) const {
    bool allowed = true;
    std::visit(Overloaded{
                   [](const NamesNoFlow auto& /*any*/) {},
                   [&](const wire::Command& command) { allowed = has(command.flow); },
                   [&](const wire::HistoryRequest& request) {
                       allowed = request.kind == wire::RowKind::gateway || has(request.flow);
                   },
                   [&](const wire::DirectoryUpdate& /*update*/) { allowed = false; },
                   [&](wire::Claims& claims) {
                       keep(claims.claims, flows_);
                       keep(claims.written, ever_);
                       std::erase_if(claims.bids, [&](FlowId flow) { return !has(flow); });
                   },
                   [&](wire::Grants& news) { keep(news.grants, flows_); },
                   [&](wire::Statuses& statuses) { keep(statuses.flows, flows_); },
                   [&](wire::Checkpoints& saved) { keep(saved.checkpoints, ever_); },
                   [&](wire::Notes& notes) {
                       std::erase_if(notes.rows, [&](const wire::HistoryRow& row) {
                           const auto kind = row.kind == wire::RowKind::dropped ? wire::RowKind{row.code} : row.kind;
                           return kind != wire::RowKind::gateway && !ever_.contains(row.flow);
                       });
                   },
               },
               message);
    return allowed;
}

void ClientScope::confine(wire::Evidence& evidence) const {
    keep(evidence.arrivals, flows_);
    keep(evidence.proofs, flows_);
    keep(evidence.routes, flows_);
}

}  // namespace punctual
