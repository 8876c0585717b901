#include "punctual/record/spool.hpp"

#include "punctual/record/paged_vector.hpp"

namespace punctual {
namespace {

// A larger block saves system calls, and costs this much memory for every flow.
constexpr std::size_t block_bytes = 4096;
constexpr std::size_t link_bytes = 16;

}  // namespace

void Spool::put(FlowId flow, ByteView row) {
    if (number(flow) >= chains_.size()) chains_.resize(number(flow) + std::size_t{1});
    Chain& chain = chains_[number(flow)];
    std::vector<std::uint8_t>& block = chain.open_block;
    if (block.size() + row.size() + link_bytes > block_bytes) {
        put_uint(block, chain.last_block.offset, link_bytes / 2);
        put_uint(block, chain.last_block.size, link_bytes / 2);
        chain.last_block = file_.append(view(block));
        block.clear();
    }
    block.reserve(block_bytes);
    block.insert(block.end(), row.begin(), row.end());
}

void Spool::replay(FlowId flow, RowSink& sink) const {
    if (number(flow) >= chains_.size()) return;
    const Chain& chain = chains_[number(flow)];
    PagedVector<Extent> newest_first;
    for (Extent extent = chain.last_block; extent.size > 0;) {
        newest_first.push_back({extent.offset, extent.size - link_bytes});
        const std::vector<std::uint8_t> bytes = file_.read({extent.offset + extent.size - link_bytes, link_bytes});
        ByteReader link(view(bytes));
        extent = {link.take_uint(link_bytes / 2), link.take_uint(link_bytes / 2)};
    }
    for (std::size_t i = newest_first.size(); i-- > 0;) decode_rows(view(file_.read(newest_first[i])), sink);
    decode_rows(view(chain.open_block), sink);
}

}  // namespace punctual
