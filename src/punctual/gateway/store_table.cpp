#include "punctual/gateway/store_table.hpp"

#include <algorithm>

namespace punctual {
namespace {

using wire::GoneStore;
using wire::StoreRecord;
using State = GoneStore::State;

template <class T>
void unite(std::vector<T>& all, const std::vector<T>& more) {
    all.insert(all.end(), more.begin(), more.end());
    std::ranges::sort(all);
    all.erase(std::unique(all.begin(), all.end()), all.end());
}

bool has(const std::vector<StoreId>& ids, StoreId id) { return std::ranges::find(ids, id) != ids.end(); }

void merge(std::optional<GoneStore>& known, const GoneStore& news) {
    GoneStore& gone = known ? *known : known.emplace(GoneStore{news.span});
    gone.span = gone.span.joined(news.span);
    gone.state = std::max(gone.state, news.state);
    gone.last_seen = std::max(gone.last_seen, news.last_seen);
    gone.unlisted = gone.unlisted || news.unlisted;
    unite(gone.lost_with, news.lost_with);
    unite(gone.copied, news.copied);
    if (gone.state != State::open) gone.copied.clear();
    for (const wire::DamagedRows& rows : news.damaged) {
        auto same = std::ranges::lower_bound(gone.damaged, rows.holder, {}, &wire::DamagedRows::holder);
        if (same == gone.damaged.end() || same->holder != rows.holder) same = gone.damaged.insert(same, rows);
        *same = {rows.holder, same->times.joined(rows.times), same->mended || rows.mended};
    }
}

bool is_unmet(const StoreRecord& store) { return store.id == unmet_store(store.address); }

/// A table that was out of date may have taken a gateway for unmet.
bool was_met_after_all(const StoreTable& table, const StoreRecord& store) {
    return is_unmet(store) && std::ranges::any_of(table.stores, [&](const StoreRecord& other) {
               return other.address == store.address && other.listed_in < store.listed_in;
           });
}

/// A gateway that the table does not know may have run all the same.
bool has_copies_to_make(const StoreTable& table, Address gateway, const StoreRecord& gone) {
    if (gateway == gone.address) return false;
    bool known = false;
    for (const StoreRecord& store : table.stores) {
        if (store.address != gateway || store.gone) continue;
        if (!has_copied(store, gone)) return true;
        known = true;
    }
    return !known;
}

/// Spans that don't meet were dated by clocks that disagree, or by none that can be checked, so both count.
wire::TimeSpan common_span(const wire::TimeSpan& one, const wire::TimeSpan& other) {
    if (!one.overlaps(other)) return one.joined(other);
    return {std::max(one.from, other.from), std::min(one.to, other.to)};
}

}  // namespace

void merge(StoreTable& table, const StoreTable& news) {
    for (const StoreRecord& store : news.stores) merge(table, store);
    table.founded = table.founded || news.founded;
    unite(table.adopted_losses, news.adopted_losses);
}

void merge(StoreTable& table, const StoreRecord& news) {
    auto known = std::ranges::lower_bound(table.stores, news.id, {}, &StoreRecord::id);
    if (known == table.stores.end() || known->id != news.id) known = table.stores.insert(known, {news.id});
    known->address = std::max(known->address, news.address);
    known->name = std::max(known->name, news.name);
    known->listed_in = std::max(known->listed_in, news.listed_in);
    if (news.gone) merge(known->gone, *news.gone);
}

void merge(StoreTable& table, StoreId id, const GoneStore& news) {
    if (find_store(table, id) != nullptr) merge(table, StoreRecord{.id = id, .gone = news});
}

const StoreRecord* find_store(const StoreTable& table, StoreId id) {
    const auto found = std::ranges::lower_bound(table.stores, id, {}, &StoreRecord::id);
    return found != table.stores.end() && found->id == id ? &*found : nullptr;
}

bool is_open(const StoreRecord& store) { return store.gone && store.gone->state == State::open; }

bool has_copied(const StoreRecord& holder, const StoreRecord& gone) {
    return !gone.gone || !is_open(gone) || holder.address == gone.address || has(gone.gone->copied, holder.id);
}

StoreId unmet_store(Address gateway) { return StoreId{~std::uint64_t{number(gateway)}}; }

bool went_together(const StoreRecord& one, const StoreRecord& other) {
    if (!one.gone || !other.gone || one.address == other.address) return false;
    if (one.gone->state == State::returned || other.gone->state == State::returned) return false;
    // A new store serves only beside one that has caught up, which would have met it.
    if (is_unmet(one) && is_unmet(other)) return false;
    return has(one.gone->lost_with, other.id) || has(other.gone->lost_with, one.id) ||
           (!has_copied(one, other) && !has_copied(other, one));
}

void settle(StoreTable& table, std::span<const Address> listed) {
    for (StoreRecord& store : table.stores) {
        if (!store.gone || !is_open(store)) continue;
        const auto is_awaited = [&](Address gateway) { return has_copies_to_make(table, gateway, store); };
        // These lists may be older than a gateway that the table knows.
        const auto is_live_and_awaited = [&](const StoreRecord& other) {
            return !other.gone && !has_copied(other, store);
        };
        if (std::ranges::any_of(listed, is_awaited) || std::ranges::any_of(table.stores, is_live_and_awaited)) continue;

        GoneStore settled{store.gone->span, State::settled};
        for (const StoreRecord& other : table.stores) {
            if (went_together(store, other)) settled.lost_with.push_back(other.id);
        }
        merge(store.gone, settled);
    }
}

std::vector<StoreLoss> losses(const StoreTable& table) {
    std::vector<StoreLoss> all;
    const auto add = [&](StoreLoss loss) {
        const auto covers = [](const StoreLoss& outer, const StoreLoss& inner) {
            return outer.span.joined(inner.span) == outer.span;
        };
        if (std::ranges::any_of(all, [&](const StoreLoss& known) { return covers(known, loss); })) return;
        std::erase_if(all, [&](const StoreLoss& known) { return covers(loss, known); });
        all.push_back(std::move(loss));
    };
    for (const StoreRecord& one : table.stores) {
        if (!one.gone) continue;
        for (const wire::DamagedRows& rows : one.gone->damaged) {
            const StoreRecord* holder = find_store(table, rows.holder);
            if (!rows.mended && holder != nullptr) add({rows.times, holder->name, one.name});
        }
        for (const StoreRecord& other : table.stores) {
            if (other.gone && one.address < other.address && went_together(one, other) &&
                !was_met_after_all(table, one) && !was_met_after_all(table, other))
                add({common_span(one.gone->span, other.gone->span), one.name, other.name});
        }
    }
    for (const wire::TimeSpan& span : table.adopted_losses) add({span});
    return all;
}

std::vector<wire::SoleHolder> sole_holders(const StoreTable& table, std::span<const Address> listed,
                                           const wire::TimeSpan& span) {
    std::vector<wire::SoleHolder> holders;
    for (const StoreRecord& store : table.stores) {
        if (!store.gone || !is_open(store) || !store.gone->span.overlaps(span)) continue;
        for (const Address gateway : listed) {
            if (has_copies_to_make(table, gateway, store)) holders.push_back({gateway, store.name});
        }
    }
    return holders;
}

}  // namespace punctual
