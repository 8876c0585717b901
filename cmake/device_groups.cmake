# The sources that punctual-device takes from the parts that also use TLS, SQLite or TOML. In their folders' own groups,
# they would link those libraries into each of a plant's thousand device processes. tests/isolation checks this.
punctual_group_apart(device air drifting_clock)
punctual_group_apart(device client device_client)
punctual_group_apart(device host boot_counter_file clock_fit delays host_clock log_line remote_radios)
punctual_group_apart(device live bench/device_cues bench/device_process bench/plain_device bench/stand_in
    process/process_settings)
punctual_group_apart(device net background dialer files local_socket loop machine_clock timer_queue trunk)
punctual_group_apart(device record file journal row_codec)
punctual_group_apart(device scenario device_application flow_events flow_script payloads timetable)
punctual_compile_alone(punctual_live ${PROJECT_SOURCE_DIR}/src/punctual/live/process/supervisor_link.cpp)
