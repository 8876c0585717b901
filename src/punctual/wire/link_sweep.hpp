#pragma once

#include <functional>
#include <map>

#include "punctual/wire/links.hpp"

namespace punctual::wire {

/// A client's side of `LinksWanted`: it goes round the pages, and passes on each node that has changed.
/// It keeps to one gateway for as long as that serves, and takes the word of one that does not only if none does.
class LinkSweep {
public:
    using OnNode = std::function<void(const NodeLinks&)>;
    enum class Progress : std::uint8_t {
        more,        ///< There are further pages or gateways to ask.
        complete,    ///< Every page has been read.
        unanswered,  ///< No gateway has a survey.
    };
    /// The rest after a sweep that is complete or unanswered.
    static constexpr Duration gap = 1s;
    /// The rest between two pages, so that readings never wait behind more than one.
    static constexpr Duration page_gap = 2ms;

    /// A sweep of a large plant costs its gateway milliseconds, so clients should differ in their `first_turn`.
    explicit LinkSweep(OnNode on_node, std::uint16_t first_turn = 0)
        : on_node_(std::move(on_node)), turn_(first_turn) {}

    /// Which of so many gateways to ask.
    [[nodiscard]] std::size_t gateway(std::size_t gateways) const { return turn_ % gateways; }
    [[nodiscard]] LinksWanted request();
    /// Give it an empty page for a gateway that does not answer.
    Progress take(const LinkPage& page, std::size_t gateways);

private:
    OnNode on_node_;
    std::map<std::uint16_t, std::vector<LinkDigests>> known_;
    std::uint16_t page_ = 0;
    std::size_t turn_;
    std::size_t passed_over_ = 0;  ///< Gateways, in this sweep.
};

}  // namespace punctual::wire
