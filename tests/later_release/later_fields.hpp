#pragma once

#include "punctual/gateway/saved_place.hpp"
#include "punctual/live/process/orders.hpp"
#include "punctual/wire/replication.hpp"

// One more field in what a gateway sends to its clients, its peers, its supervisor and its own next start.
// The field lies outside its structs, so that the objects that are not compiled again still fit.
namespace punctual {

template <class T>
struct WithLaterField {
    static auto of(const T& self) {
        static const std::string sent = "a later release's field";
        return std::tuple_cat(T::fields(self), std::tie(sent));
    }
    static auto of(T& self) {
        thread_local std::string received;
        return std::tuple_cat(T::fields(self), std::tie(received));
    }
};

template <class T, class... Types>
concept OneOf = (std::is_same_v<T, Types> || ...);

template <OneOf<wire::Pulse, wire::DiskReport, wire::Evidence, wire::Claim, wire::Checkpoints, wire::Pong, live::Tally,
                SavedPlace>
              T>
struct Fields<T> : WithLaterField<T> {};

}  // namespace punctual
