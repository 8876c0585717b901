#include "punctual/net/background.hpp"

#include <boost/scope_exit.hpp>
#include <csignal>
#include <system_error>
#include <thread>

namespace punctual::net {

bool in_background(std::function<void()> work) {
    sigset_t all;
    sigset_t before;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    BOOST_SCOPE_EXIT_ALL(&) { pthread_sigmask(SIG_SETMASK, &before, nullptr); };
    try {
        std::thread(std::move(work)).detach();
        return true;
    } catch (const std::system_error&) {
        return false;
    }
}

}  // namespace punctual::net
