#pragma once

#include <cstdint>
#include <vector>

#include "punctual/record/row_codec.hpp"
#include "punctual/record/scratch_file.hpp"

namespace punctual {

/// Sorts rows by flow, in a scratch file. Holds one block of each flow in memory, whatever the number of rows.
class Spool final : public RowEncoder {
public:
    /// Passes on one flow's rows, in the order in which they came.
    void replay(FlowId flow, RowSink& sink) const;

private:
    using Extent = ScratchFile::Extent;
    /// A flow's blocks are chained backwards through the file: each ends with the extent of the one before.
    struct Chain {
        std::vector<std::uint8_t> open_block;
        Extent last_block;  ///< Of size 0 for none.
    };

    void put(FlowId flow, ByteView row) override;

    ScratchFile file_;
    std::vector<Chain> chains_;
};

}  // namespace punctual
