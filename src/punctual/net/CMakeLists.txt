find_package(OpenSSL REQUIRED GLOBAL)
punctual_part(net punctual_core Threads::Threads OpenSSL::SSL)
# Linux's own <linux/tcp.h> clashes with the C library's header, which Asio includes.
punctual_compile_alone(punctual_net tcp_watch.cpp)
