#include "punctual/wire/link_sweep.hpp"

namespace punctual::wire {

LinksWanted LinkSweep::request() { return {page_, known_[page_]}; }

LinkSweep::Progress LinkSweep::take(const LinkPage& page, std::size_t gateways) {
    if (!page.has_survey || (!page.is_serving && passed_over_ < gateways)) {
        ++turn_;
        if (++passed_over_ < 2 * gateways) return Progress::more;
        passed_over_ = 0;
        return Progress::unanswered;
    }
    if (page.page != page_) return Progress::more;
    std::vector<LinkDigests>& known = known_[page_];
    for (const NodeLinks& node : page.nodes) {
        const std::size_t place = number(node.node) % LinksWanted::page_size;
        known.resize(std::max(known.size(), place + 1));
        known[place] = node.digests;
        on_node_(node);
    }
    if (page.has_more) return Progress::more;
    page_ = page.next > page_ ? page.next : 0;
    if (page_ > 0) return Progress::more;
    passed_over_ = 0;
    return Progress::complete;
}

}  // namespace punctual::wire
