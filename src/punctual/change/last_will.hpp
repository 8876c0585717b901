#pragma once

#include <sys/types.h>

#include <functional>

namespace punctual::change {

/// Has a copy of this process do something if this one is killed, or crashes, between `sign` and the end of the object.
/// The copy has no terminal and no output. Make it before any thread, socket or lock.
class LastWill {
public:
    explicit LastWill(const std::function<void()>& deed);
    LastWill(const LastWill&) = delete;
    LastWill& operator=(const LastWill&) = delete;
    ~LastWill();

    void sign() const;

private:
    pid_t executor_;
};

}  // namespace punctual::change
