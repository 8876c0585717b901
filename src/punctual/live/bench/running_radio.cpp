#include "punctual/live/bench/running_radio.hpp"

#include <boost/algorithm/hex.hpp>

#include "punctual/host/setup_file.hpp"

namespace punctual::live {
namespace {

struct RunningRadio {
    RadioSettings radio;
    std::optional<std::string> links;
    std::optional<std::string> noise_trace;

    static auto fields(auto& self) {
        // The live air has one plant, whose PAN id then makes no difference.
        auto& [hardware, gateway_radios, noise_dbm, host_delay, ifs, path_loss_exponent, shadowing_db,
               channel_spread_db, fading_db, fading_s, receiver_spread_db, lock_db, capture_db, site_seed, network,
               links_path, noise_path] = self.radio;
        return std::tie(hardware, gateway_radios, noise_dbm, host_delay, ifs, path_loss_exponent, shadowing_db,
                        channel_spread_db, fading_db, fading_s, receiver_spread_db, lock_db, capture_db, site_seed,
                        self.links, self.noise_trace);
    }
};

}  // namespace

std::string radio_word(const RadioSettings& radio) {
    const Buffer bytes = encoded(RunningRadio{radio, radio.links, radio.noise_trace});
    return boost::algorithm::hex(std::string(bytes.begin(), bytes.end()));
}

RadioSettings radio_in(const std::string& word) {
    Buffer bytes;
    try {
        boost::algorithm::unhex(word, std::back_inserter(bytes));
    } catch (const boost::algorithm::hex_decode_error&) {
        bytes.clear();
    }
    auto running = decode<RunningRadio>(bytes);
    if (!running) throw BadInput(std::string(radio_option) + " is for `punctual run` of the same release");
    running->radio.links = running->links;
    running->radio.noise_trace = running->noise_trace;
    return running->radio;
}

}  // namespace punctual::live
