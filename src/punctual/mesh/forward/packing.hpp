#pragma once

#include "punctual/mesh/frame/data_frame.hpp"
#include "punctual/mesh/frame/sizes.hpp"

namespace punctual::mesh {

/// Fills a frame, with its messages in the order that takes least room.
class Packer {
public:
    Packer(DataFrame& data, std::size_t body_bytes) : data_(data), room_(byte_bits * body_bytes) {}

    /// What is added from now on must leave the body within this size.
    void limit(std::size_t body_bytes) { room_ = std::min(room_, byte_bits * body_bytes); }
    /// False if there is no room for it.
    bool add(const Message& message);
    bool add(const Parcel& parcel);
    /// A merged tag is lost as a whole if one of its parts is wrong, so it is used only where it saves a message.
    void part_tags_if_room();

    /// Whether a message that takes so many bits by itself is worth trying.
    [[nodiscard]] bool may_hold(std::size_t bits) const;
    [[nodiscard]] bool has_lacked_room() const { return refusals_ > 0 || !may_hold(0); }
    [[nodiscard]] const DataFrame& data() const { return data_; }

private:
    /// Counts the frame with what has just been added.
    bool still_fits();

    DataFrame& data_;
    std::size_t room_;
    std::size_t used_ = data_overhead_bits;
    int refusals_ = 0;
};

}  // namespace punctual::mesh
