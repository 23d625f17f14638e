# The model does not depend on the build flags.
if(TILLERKV_SANITIZERS OR TILLERKV_TEST_HOOKS)
  return()
endif()

function(add_model_test name expected_result candidate_count fault_count batch_count)
  add_test(NAME model_${name}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_model.sh lease ${expected_result} -DCANDIDATE_COUNT=${candidate_count}
                   -DMAX_FAULT_COUNT=${fault_count} -DBATCH_COUNT=${batch_count} ${ARGN})
endfunction()

add_model_test(two_candidates_two_faults holds 2 2 1)
add_model_test(three_candidates_one_fault holds 3 1 0)
add_model_test(three_candidates_three_batches holds 3 0 3)
add_model_test(unreadable_blocks holds 2 3 0 -DUNREADABLE_BLOCKS)

# Each size is within one of the sizes above, so the removed rule is the cause of the violation.
foreach(rule FENCE SINGLE_GRANT RECHECK ADOPTION LOG_MATCHING TRUNCATION_LIMIT VERIFIED_ACKNOWLEDGEMENTS MARKER_COMPARISON
             MARKER_EPOCH COMMITTED_BINDING NEW_DISK_ID UNANIMITY LOG_AFTER_VOTE)
  add_model_test(WITHOUT_${rule} fails 2 1 1 -DWITHOUT_${rule})
endforeach()
add_model_test(WITHOUT_HOLDER_RECHECK fails 2 2 0 -DWITHOUT_HOLDER_RECHECK)
add_model_test(WITHOUT_FIGURE_8_RULE fails 3 0 0 -DWITHOUT_FIGURE_8_RULE)
add_model_test(WITHOUT_INTACT_QUORUM fails 2 2 0 -DUNREADABLE_BLOCKS -DWITHOUT_INTACT_QUORUM)

add_test(NAME model_disk_replacement COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_model.sh disk_replacement holds)
foreach(rule DISK_BINDING REVOCATION COMMITTED_REVOCATION)
  add_test(NAME model_WITHOUT_${rule}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_model.sh disk_replacement fails -DWITHOUT_${rule})
endforeach()

function(add_disk_copies_test name expected_result)
  add_test(NAME model_${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_model.sh disk_copies ${expected_result} ${ARGN})
endfunction()

add_disk_copies_test(disk_copies holds)
add_disk_copies_test(disk_copies_three_candidates holds -DCANDIDATE_COUNT=3 -DMAX_RECORD_COUNT=0)
foreach(rule NEWEST_ID AWAITED_VOTERS REVOCATION_FOR_VERIFIED_COPY TRUST_LIMIT RECORDED_BINDING)
  add_disk_copies_test(WITHOUT_${rule} fails -DWITHOUT_${rule})
endforeach()
add_disk_copies_test(disk_copies_unreadable_blocks holds -DUNREADABLE_BLOCKS)
add_disk_copies_test(WITHOUT_RETAINED_BINDING fails -DUNREADABLE_BLOCKS -DWITHOUT_RETAINED_BINDING)
add_disk_copies_test(disk_copies_empty_voter holds -DEMPTY_VOTER)
add_disk_copies_test(WITHOUT_BOUND_DISK_ID fails -DEMPTY_VOTER -DWITHOUT_BOUND_DISK_ID)
add_disk_copies_test(WITHOUT_EXACT_ANCESTRY fails -DEMPTY_VOTER -DWITHOUT_EXACT_ANCESTRY)

add_test(NAME model_ownership COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_model.sh ownership holds -DMAX_OPTIONAL_COUNT=5)
foreach(rule OWNER_VERSION END_VERSION LIVE_CLAIMANT EXCLUSIVE_CLAIM BATCHES_IN_FLIGHT RELEASE_OF_UNDELIVERED_CLAIM
             FENCE_BY_LEASE FENCE_BY_RELEASE CURRENT_RELEASE LIVE_RELEASE RESCAN CONFIRMED_LISTING COMMITTED_REPLY)
  add_test(NAME model_ownership_WITHOUT_${rule}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_model.sh ownership fails -DWITHOUT_${rule})
endforeach()

# The sets of members are bit masks.
function(add_joint_consensus_test name expected_result old_members new_members)
  add_test(NAME model_${name}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_model.sh joint_consensus ${expected_result} -DSERVER_COUNT=5
                   -DCANDIDATE_COUNT=2 -DOLD_MEMBERS=${old_members} -DNEW_MEMBERS=${new_members} ${ARGN})
endfunction()

add_test(NAME model_joint_replacement COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_model.sh joint_consensus holds)
add_joint_consensus_test(joint_growth holds 7 31)
add_joint_consensus_test(joint_shrinking holds 31 7)
foreach(rule OLD_MAJORITY NEW_MAJORITY COMMITTED_JOINT)
  add_joint_consensus_test(WITHOUT_${rule} fails 7 31 -DWITHOUT_${rule})
endforeach()

function(add_power_loss_test name expected_result history old_disk_count)
  add_test(NAME model_${name}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_model.sh power_loss ${expected_result} -DHISTORY=${history}
                   -DMAX_OLD_DISK_COUNT=${old_disk_count} ${ARGN})
endfunction()

add_power_loss_test(power_loss_after_added_servers holds 1 8)
add_power_loss_test(power_loss_after_resize holds 2 8)
add_power_loss_test(power_loss_after_move holds 3 8)
set(earlier_rule -DWITNESS_MAJORITY_RULE -DCURRENT_MEMBERS_RECEIVE_ALL_RECORDS)
add_power_loss_test(witness_majority_after_move holds 3 1 ${earlier_rule})
add_power_loss_test(witness_majority_after_added_servers fails 1 1 ${earlier_rule})
add_power_loss_test(witness_majority_after_resize fails 2 1 ${earlier_rule})
add_power_loss_test(witness_majority_with_old_witnesses fails 3 4 ${earlier_rule})
add_power_loss_test(witness_majority_with_lagging_member fails 3 1 -DWITNESS_MAJORITY_RULE)
foreach(rule BOUND_MEMBER_DISKS GENERATION_BEFORE_ACKNOWLEDGEMENT LISTED_MEMBERS)
  add_power_loss_test(WITHOUT_${rule} fails 1 8 -DWITHOUT_${rule})
endforeach()
add_power_loss_test(WITHOUT_SMALLEST_QUORUM fails 2 8 -DWITHOUT_SMALLEST_QUORUM)
add_power_loss_test(WITHOUT_INFORMED_MEMBERS fails 3 8 -DWITHOUT_INFORMED_MEMBERS)
add_power_loss_test(WITHOUT_AWAITED_SERVERS fails 3 8 -DWITHOUT_AWAITED_SERVERS)
