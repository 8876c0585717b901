#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "punctual/record/rows.hpp"

namespace punctual {

/// Goes up with any change to the bytes of a row.
inline constexpr std::uint8_t row_format_version = 3;

/// Turns rows into bytes, for journals and spools.
class RowEncoder : public RowSink {
public:
    void add(const MessageRow& row) final;
    void add(const StatusRow& row) final;
    void add(const PathRow& row) final;
    void add(const StoredRow& row) final;
    void add_gateway(const GatewayRow& row) final;
    void add_links(TrueTime at, const wire::NodeLinks& links) final;

private:
    /// A gateway's or node's row comes with its address for a flow.
    virtual void put(FlowId flow, ByteView row) = 0;

    std::vector<std::uint8_t> long_row_;
};

/// Passes on the rows in `bytes`, and stops at one that is cut short or unknown. Returns the bytes used.
std::size_t decode_rows(ByteView bytes, RowSink& sink);

}  // namespace punctual
