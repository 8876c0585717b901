#include "punctual/record/spool.hpp"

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
    std::vector<std::vector<std::uint8_t>> newest_first;
    for (Extent extent = chain.last_block; extent.size > 0;) {
        std::vector<std::uint8_t>& block = newest_first.emplace_back(file_.read(extent));
        ByteReader link(view(block).last(link_bytes));
        extent = {link.take_uint(link_bytes / 2), link.take_uint(link_bytes / 2)};
        block.erase(block.end() - link_bytes, block.end());
    }
    for (auto block = newest_first.rbegin(); block != newest_first.rend(); ++block) decode_rows(view(*block), sink);
    decode_rows(view(chain.open_block), sink);
}

}  // namespace punctual
