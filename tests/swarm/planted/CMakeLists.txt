add_library(planted_hunt OBJECT hunt.cpp)
target_link_libraries(planted_hunt PUBLIC punctual_swarm)

# Builds the swarm with one line of `source` made wrong, and tests that it reports a failure of this `kind`.
function(plant_bug name source right wrong kind)
    punctual_changed_source(${name}.cpp ${source} "${right}" "${wrong}")
    add_executable(planted_${name} ${name}.cpp)
    target_link_libraries(planted_${name} PRIVATE planted_hunt)
    add_test(NAME swarm.catches_${name} COMMAND ${punctual_nice} $<TARGET_FILE:planted_${name}> ${kind})
    set_tests_properties(swarm.catches_${name} PROPERTIES LABELS swarm)
endfunction()

plant_bug(acknowledging_after_one_disk gateway/replicator.cpp
    "flight.first_disk == disk" "false" unsynced)
plant_bug(skipping_the_deadline_check controller/delivery/reading_flow.cpp
    "expires = arrival.sent_after + " "expires = arrival.sent_after + 1h + " late)
plant_bug(reusing_serials_after_a_restart mesh/device.cpp
    "blocks_.first() * serial_block" "serial_block" serial_reused)
plant_bug(tagging_all_frames_alike mesh/link/hop_guard.cpp
    "tag(cover_frame(frame, view(frame.body), neighbour, step).bytes())" "tag(cover_frame(frame, view(frame.body), neighbour, step).bytes()) * 0" unsealed)
plant_bug(shortening_every_tag core/crypto.cpp
    "first_bytes(digest(bytes))" "first_bytes(digest(bytes)) % 1000000" unsealed)
plant_bug(overlooking_a_rollback gateway/store_tracker.cpp
    "!marks_.accounts_for(mark)" "false" history_gap)
plant_bug(hiding_a_loss gateway/store_tracker.cpp
    "!loss.span.overlaps(stored)" "true" history_gap)
plant_bug(taking_a_restart_for_a_loss gateway/store_tracker.cpp
    "config.folder == wire::Folder::copied" "true" history_needless_warning)
plant_bug(warning_of_a_loss_at_every_date gateway/store_tracker.cpp
    "!loss.span.overlaps(stored)" "false" history_endless_warning)
plant_bug(forgetting_fail_safes_in_silence mesh/ends/valve_note.cpp
    "flash.read_valve_note(flow)" "0" history_lacks_fail_safe)
plant_bug(counting_a_read_pack_as_unpacked gateway/batch_log.cpp
    "    index_.take(listed)" "    segment.bytes = 256 << 10, index_.take(listed)" unreplicated)
