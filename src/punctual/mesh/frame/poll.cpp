#include "punctual/mesh/frame/poll.hpp"

namespace punctual::mesh {
namespace {

constexpr std::size_t answer_size_bits = byte_bits - frame_kind_bits - 1;
static_assert(max_body_bytes / Poll::answer_unit < 1U << answer_size_bits);

}  // namespace

void put_poll(const Poll& poll, Frame& frame) {
    FrameBody head;
    BitWriter out(head);
    out.put(number(FrameKind::clock), frame_kind_bits);
    out.put(poll.answer_bytes / Poll::answer_unit, answer_size_bits);
    out.put_flag(poll.form == Poll::Form::rides_before_news);
    out.finish();
    frame.body.insert(frame.body.begin(), head.begin(), head.end());
    put_uint(frame.body, poll.tag, tag_bytes);
}

std::optional<Poll> take_poll(Frame& frame) {
    if (kind_of(frame) != FrameKind::clock || frame.body.size() < Poll::bytes) return std::nullopt;
    BitReader in(view(frame.body));
    in.take(frame_kind_bits);
    Poll poll{in.take(answer_size_bits) * Poll::answer_unit};
    const bool before_news = in.take_flag();
    poll.tag = static_cast<Tag>(ByteReader(view(frame.body).last(tag_bytes)).take_uint(tag_bytes));
    if (poll.answer_bytes == 0 || poll.answer_bytes > max_body_bytes) return std::nullopt;
    frame.body.resize(frame.body.size() - tag_bytes);
    frame.body.erase(frame.body.begin());
    if (!frame.body.empty()) poll.form = before_news ? Poll::Form::rides_before_news : Poll::Form::rides;
    return poll;
}

}  // namespace punctual::mesh
