#include "punctual/gateway/comeback.hpp"

#include <algorithm>

namespace punctual {
namespace {

using wire::StoreRecord;
using State = wire::GoneStore::State;

constexpr const char* comeback_note = "comeback";

/// Stands for what a copy of that store lacks. Every gateway knows the id, since several copies may come back at once.
StoreId rest_of(StoreId store) { return StoreId{number(store) ^ 0x5555'5555'5555'5555}; }

}  // namespace

Comeback::Comeback(const Notes& notes, BatchLog& log)
    : log_(log), kept_(find_note<Kept>(notes, comeback_note).value_or(Kept{})) {
    for (const LogPosition segment : kept_.unread) log_.suspect(segment);
}

void Comeback::save(Kept kept) {
    if (kept.id || kept_.id) log_.set_note(comeback_note, kept.id ? to_note(kept) : Buffer{});
    kept_ = std::move(kept);
}

void Comeback::after_unreadable(StoreId id) { save({id, {log_.unlisted().begin(), log_.unlisted().end()}}); }

void Comeback::after_copy(StoreId id, const StoreTable& table, UtcTime whole_until) {
    Kept kept{.id = id, .whole_until = whole_until};
    for (const StoreRecord& store : table.stores) {
        if (store.gone && !is_open(store)) kept.settled.push_back(store.id);
    }
    save(std::move(kept));
}

void Comeback::on_gone_back(StoreId id) {
    if (id == kept_.id && !kept_.whole_until) give_up();
}

void Comeback::review() {
    const auto is_done = [this](LogPosition segment) { return !log_.unlisted().contains(segment); };
    if (std::ranges::none_of(kept_.unread, is_done)) return;
    if (!std::ranges::all_of(kept_.unread, std::bind_front(&BatchLog::has_segment, &log_))) return give_up();
    Kept kept = kept_;
    std::erase_if(kept.unread, is_done);
    save(std::move(kept));
}

std::vector<StoreRecord> Comeback::gone_since(const StoreTable& table, Address own) const {
    std::vector<StoreRecord> stores;
    std::ranges::copy_if(table.stores, std::back_inserter(stores), [&](const StoreRecord& store) {
        return store.gone && store.gone->state != State::returned && store.address != own &&
               std::ranges::count(kept_.settled, store.id) == 0;
    });
    return stores;
}

bool Comeback::vouches_for(const StoreTable& table, const StoreRecord& store,
                           const std::vector<StoreId>& retired) const {
    if (store.id != kept_.id || !store.gone || !kept_.unread.empty()) return false;
    if (!kept_.whole_until) return true;
    if (is_open(store) || store.gone->span.from >= *kept_.whole_until) return false;
    // If one went before the others, the original may have been given its rows, however old, after the copy was taken.
    std::vector<StoreRecord> gone = gone_since(table, store.address);
    if (gone.empty()) return false;
    gone.push_back(store);
    for (const StoreId id : retired) gone.push_back(*find_store(table, id));
    const auto went_with_all = [&](const StoreRecord& one) {
        // A store makes no copies for an earlier one of its own gateway.
        return std::ranges::all_of(
            gone, [&](const StoreRecord& other) { return one.address == other.address || went_together(one, other); });
    };
    return std::ranges::all_of(gone, went_with_all);
}

void Comeback::conclude(StoreTable& table, const std::vector<StoreId>& retired) {
    const StoreRecord store = *find_store(table, kept_.id.value());
    const wire::TimeSpan span = store.gone.value().span;
    if (kept_.whole_until) {
        wire::GoneStore lacked{{*kept_.whole_until, span.to}, State::settled};
        for (const StoreId id : retired) {
            const wire::TimeSpan its = find_store(table, id)->gone.value().span;
            lacked.span.to = std::max(lacked.span.to, its.to);
            merge(table, id, {its, State::returned});
        }
        for (const StoreRecord& other : gone_since(table, store.address))
            lacked.lost_with.insert(lacked.lost_with.end(), {other.id, rest_of(other.id)});
        merge(table, StoreRecord{rest_of(store.id), store.address, store.name, store.listed_in, lacked});
    }
    merge(table, store.id, {span, State::returned});
    give_up();
}

}  // namespace punctual
