#include "join/fuzz_input.hpp"

#include "join/rig/rig.hpp"
#include "punctual/mesh/join/join_frames.hpp"

namespace punctual::mesh {

JoinTally feed_join_input(ByteView input) {
    Plant plant = chain(2, 2);
    plant.radio.hardware.neighbours = plant.radio.hardware.queue_messages = 4;
    Rig rig(plant, 1);
    const JoinCodec codec(rig_join_key, Timing(plant.radio.hardware));
    JoinTally tally;
    for (ByteReader in(input); in.left() > 0;) {
        const auto step = static_cast<JoinStep>(in.take_uint(1) % number(JoinStep::count));
        const std::size_t node = in.take_uint(1) % rig.size();
        const auto sender = static_cast<Address>(in.take_uint(1) % 8);
        const ByteView bytes = in.take(in.take_uint(1) % (max_body_bytes - tag_bytes + 1));
        Joining& joining = rig.nodes[node]->joining;
        if (step <= JoinStep::beacon_in_time) {
            Reception reception{{sender, broadcast, 0, {bytes.begin(), bytes.end()}}, 11, -80};
            codec.append_tag(reception.frame);
            std::optional<JoinFrame> contents = codec.open(reception.frame);
            tally.well_formed += contents ? 1 : 0;
            auto* beacon = contents ? std::get_if<Beacon>(&*contents) : nullptr;
            if (step == JoinStep::beacon_in_time && beacon != nullptr && joining.time()) {
                beacon->epoch = joining.time()->epoch;
                beacon->sent_at = std::max(joining.time()->mapping.to_network(rig.local(node)) - 1ms, NetworkTime());
                codec.seal(*beacon, reception.frame);
            }
            rig.inject(node, reception);
        }
        if (step == JoinStep::from_peer && rig.is_gateway(node)) joining.on_peer(rig.local(node), sender, bytes);
        if (step == JoinStep::resume && rig.is_gateway(node)) joining.resume(rig.local(node), bytes);
        if (step == JoinStep::plan) rig.nodes[node]->runner.adopt({}, {.plan = {.links = {{.neighbour = sender}}}});
        if (step == JoinStep::restart) {
            rig.power_off(node);
            rig.power_on(node);
        }
        rig.touch(node);
        rig.run_for(step == JoinStep::wait ? 20ms * std::ssize(bytes) : 1ms);
        static_cast<void>(rig.nodes[node]->joining.survey(rig.local(node)));
    }
    tally.arrivals = static_cast<int>(rig.arrivals.size());
    return tally;
}

}  // namespace punctual::mesh
