#include "punctual/mesh/manage/parcel_contents.hpp"

#include <bit>
#include <utility>

#include "punctual/mesh/manage/bit_fields.hpp"

namespace punctual::mesh {
namespace {

constexpr std::size_t whole_piece_header_bits = 1 + plan_version_bits + 1 + byte_bits + 1;

void code_gaps(FieldWriter& out, std::uint64_t codes, const std::vector<Channel>& channels) {
    constexpr std::size_t bits = LinkReport::bits_per_channel;
    for (const Channel channel : channels) out.field(low_bits(codes >> gap_place(channel), bits), bits);
}

void code_gaps(FieldReader& in, std::uint64_t& codes, const std::vector<Channel>& channels) {
    for (const Channel channel : channels) {
        std::uint64_t code = 0;
        in.field(code, LinkReport::bits_per_channel);
        codes |= code << gap_place(channel);
    }
}

void code_report(auto& io, auto& report, const Hardware& hardware) {
    const std::vector<Channel> channels = channels_in(report.channels.value_or(channel_set(hardware.channels)));
    io.field(report.purpose, 2);
    io.field(report.ends_survey, 1);
    const bool is_news = report.purpose == DeviceReport::Purpose::news;
    const bool is_plea = is_news && report.ends_survey;
    if (report.has_challenge() && !is_plea) io.field(report.challenge, byte_bits * sizeof(Challenge));
    if (is_news && !is_plea) io.field(report.hears_well_again, 1);
    io.maybe(report.held, [&](auto& version) { io.field(version, plan_version_bits); });
    io.maybe(report.noise, [&](auto& noise) {
        io.field(noise.quietest, byte_bits);
        code_gaps(io, noise.above, channels);
    });
    io.list(report.losses, std::bit_width(LinkLosses::static_capacity), [&](auto& loss) {
        io.field(loss.neighbour, 16);
        io.field(loss.is_used, 1);
    });
    io.list(report.links, 5, [&](auto& link) {
        io.field(link.from, 16);
        io.field(link.best, byte_bits);
        io.field(link.delivery, LinkReport::delivery_bits);
        io.field(link.is_two_way, 1);
        code_gaps(io, link.below, channels);
        if constexpr (std::is_same_v<decltype(link), LinkReport&>) guess_unmeasured(link, channels);
    });
}

/// No confirmation ends a survey. So this can go before the channels, and costs a report without them no bit.
DeviceReport channels_follow() { return {.purpose = DeviceReport::Purpose::confirm, .ends_survey = true}; }

void code_piece(auto& io, auto& piece) {
    io.field(piece.version, plan_version_bits);
    io.maybe(piece.starts_in, [&](auto& cycles) { io.field(cycles, byte_bits); });
    bool is_whole = piece.total_bytes == piece.bytes.size();
    io.field(is_whole, 1);
    if (!is_whole) {
        io.field(piece.total_bytes, PlanPiece::size_bits);
        io.field(piece.offset, PlanPiece::size_bits);
    }
    io.rest(piece.bytes);
    if constexpr (std::is_same_v<decltype(piece), PlanPiece&>) {
        if (is_whole) piece.total_bytes = static_cast<std::uint16_t>(piece.bytes.size());
    }
}

void code_assignment(auto& io, auto& assignment) {
    io.maybe(assignment.wrapped_key, [&](auto& key) {
        for (auto& byte : key) io.field(byte, byte_bits);
    });
    if (!assignment.wrapped_key) io.field(assignment.key_name, byte_bits * sizeof(KeyName));
    io.maybe(assignment.patches, [&](auto& edition) { io.field(edition, plan_version_bits); });
    io.maybe(assignment.absent, [&](auto& gateway) { io.field(gateway, Small{3}); });
    io.list(assignment.orphans, Small{0}, [&](auto& child) {
        io.field(child.node, 16);
        io.field(child.start, Opening::start_bits);
        io.field(child.channel, Opening::channel_bits);
    });
    io.field(assignment.is_orphan, 1);
    io.rest(assignment.plan);
}

void code_grant(auto& io, auto& grant) {
    io.field(grant.flow, 16);
    io.field(grant.state, 3);
    io.field(grant.spare, 1);
    io.maybe(grant.stored, [&](auto& answer) {
        io.field(answer.last, FailSafeAnswer::digest_bits);
        io.field(answer.date, 32);
    });
}

}  // namespace

std::size_t PlanPiece::room(std::size_t content_bytes, bool is_whole) {
    return content_bytes - std::min(content_bytes, bytes_for(whole_piece_header_bits + (is_whole ? 0 : 2 * size_bits)));
}

KeyName name_of(const Key& hop_key) {
    return static_cast<KeyName>(CmacKey(hop_key).tag(std::array<std::uint8_t, 1>{'h'}));
}

Buffer encode_contents(const DeviceReport& report, const Hardware& hardware) {
    Buffer bytes;
    FieldWriter out(bytes);
    if (report.channels) {
        const DeviceReport mark = channels_follow();
        code_report(out, mark, hardware);
        out.field(*report.channels, channel_set_bits);
    }
    // No news ends a survey either, so a plea travels as such.
    DeviceReport coded = report;
    if (report.purpose == DeviceReport::Purpose::plea) {
        coded.purpose = DeviceReport::Purpose::news;
        coded.ends_survey = true;
    }
    code_report(out, coded, hardware);
    out.finish();
    return bytes;
}

std::optional<DeviceReport> decode_report(ByteView contents, const Hardware& hardware) {
    FieldReader in(contents);
    DeviceReport report;
    code_report(in, report, hardware);
    if (report == channels_follow()) {
        in.field(report.channels.emplace(), channel_set_bits);
        code_report(in, report, hardware);
    }
    if (report.purpose == DeviceReport::Purpose::news && std::exchange(report.ends_survey, false))
        report.purpose = DeviceReport::Purpose::plea;
    return in.finished() ? std::optional(report) : std::nullopt;
}

Buffer encode_contents(const ToDevice& contents) {
    Buffer bytes;
    if (std::holds_alternative<SurveyRequest>(contents)) return bytes;
    FieldWriter out(bytes);
    const auto* piece = std::get_if<PlanPiece>(&contents);
    out.field(piece != nullptr, 1);
    piece != nullptr ? code_piece(out, *piece) : code_grant(out, std::get<Grant>(contents));
    out.finish();
    return bytes;
}

std::optional<ToDevice> decode_to_device(ByteView contents) {
    if (contents.empty()) return SurveyRequest{};
    FieldReader in(contents);
    bool is_piece = false;
    in.field(is_piece, 1);
    if (is_piece) {
        PlanPiece piece;
        code_piece(in, piece);
        if (!in.finished() || piece.offset + piece.bytes.size() > piece.total_bytes) return std::nullopt;
        return piece;
    }
    Grant grant;
    code_grant(in, grant);
    if (!in.finished() || grant.state > FlowState::closed) return std::nullopt;
    return grant;
}

Buffer encode_assignment(const SealedAssignment& assignment) {
    Buffer bytes;
    FieldWriter out(bytes);
    code_assignment(out, assignment);
    out.finish();
    return bytes;
}

std::optional<SealedAssignment> decode_assignment(ByteView bytes) {
    FieldReader in(bytes);
    SealedAssignment assignment;
    code_assignment(in, assignment);
    return in.finished() ? std::optional(assignment) : std::nullopt;
}

}  // namespace punctual::mesh
