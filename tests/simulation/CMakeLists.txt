if(NOT TILLERKV_TEST_HOOKS)
  return()
endif()

add_subdirectory(harness)
add_subdirectory(scenarios)
add_subdirectory(../contract contract)

add_executable(simulator simulator.cpp)
target_link_libraries(simulator PRIVATE tillerkv_simulation)
if(TILLERKV_SANITIZERS)
  set(seed_count 60)
else()
  set(seed_count 1000)
  target_link_libraries(simulator PRIVATE jemalloc)
endif()

add_test(NAME simulation_seeds COMMAND simulator --count ${seed_count})
math(EXPR zone_seed_count "${seed_count} / 10")
add_test(NAME simulation_zone_seeds COMMAND simulator --zones --count ${zone_seed_count})
math(EXPR control_seed_count "${seed_count} / 5")
add_test(NAME simulation_actor_seeds COMMAND simulator --actors --count ${control_seed_count})
add_test(NAME simulation_wrong_suspicion_seeds COMMAND simulator --wrong-suspicions --count ${control_seed_count})
add_test(NAME simulation_cluster_version_4_seeds COMMAND simulator --cluster-version 4 --count ${control_seed_count})
# Two processes have different addresses and hash seeds, and they run different seeds before the compared ones.
add_test(NAME simulation_replay COMMAND bash -c "
  set -euo pipefail
  first=$(\"$0\" --hashes --seed 1 --count 12 --jobs 1 | grep hash | tail -n 10 | sort)
  second=$(\"$0\" --hashes --seed 3 --count 10 --jobs 2 | grep hash | sort)
  diff <(echo \"$first\") <(echo \"$second\")" $<TARGET_FILE:simulator>)

# Each test passes only if a check fails without the safeguard, in a seed that passes with it.
foreach(safeguard check_readable_from complete_client_cache conflict_floor copy_after_gap
                  copy_differing_rows copy_file_patch durable_abort fence gap_conflicts
                  replay_after_chunk same_batch_deduplication skip_unavailable_mutations wait_for_read_version
                  keep_caller_id outcome_generation reserved_sequences session_sequence_gap sessionless_abort
                  read_after_eviction
                  unknown_session_opening feed_cursor_in_batch feed_gap load_tombstones tombstone_watermarks)
  add_test(NAME safeguard_${safeguard} COMMAND simulator --count 2000 --jobs 2 --disable-safeguard ${safeguard})
endforeach()
foreach(safeguard cache_resume_check cache_revocation cache_writes_during_load cached_read_version pipelined_commit
                  pipelined_predecessor sequence_read_check)
  add_test(NAME safeguard_${safeguard}_with_actors
           COMMAND simulator --actors --count 2000 --jobs 2 --disable-safeguard ${safeguard})
endforeach()
math(EXPR lease_seed_count "${seed_count} / 3")
add_test(NAME simulation_owner_lease_seeds COMMAND simulator --owner-leases --count ${lease_seed_count})
foreach(safeguard claim_version exclusive_claim fence_by_lease lease_path_search
                  release_undelivered_claim roll_back_owner_leases)
  add_test(NAME safeguard_${safeguard}
           COMMAND simulator --owner-leases --count 2000 --jobs 2 --disable-safeguard ${safeguard})
endforeach()
add_test(NAME simulation_actor_host_seeds COMMAND simulator --actor-hosts --count ${control_seed_count})
foreach(safeguard group_row_read pooled_acknowledgement request_floor request_lookup skip_own_pooled_ids)
  add_test(NAME safeguard_${safeguard}
           COMMAND simulator --actor-hosts --count 2000 --jobs 2 --disable-safeguard ${safeguard})
endforeach()
math(EXPR import_seed_count "${seed_count} / 5")
add_test(NAME simulation_import_seeds COMMAND simulator --imports --count ${import_seed_count})
foreach(safeguard import_emptiness import_totals)
  add_test(NAME safeguard_${safeguard} COMMAND simulator --imports --count 2000 --jobs 2 --disable-safeguard ${safeguard})
endforeach()
add_test(NAME simulation_recovery_seeds COMMAND simulator --recovery --count ${import_seed_count})
foreach(safeguard archive_before_publication archive_slice_version whole_commits)
  add_test(NAME safeguard_${safeguard} COMMAND simulator --recovery --count 2000 --jobs 2 --disable-safeguard ${safeguard})
endforeach()
add_test(NAME safeguard_roll_back_outcomes
         COMMAND simulator --wrong-suspicions --count 2000 --jobs 2 --disable-safeguard roll_back_outcomes)

# `scenario` passes with the safeguard, as a part of the test `scenarios`. A missed deadline is not a detection.
function(add_scripted_safeguard_test safeguard scenario)
  # Through a shell, because CTest fails a process that aborts, whatever it has printed.
  add_test(NAME safeguard_${safeguard}
           COMMAND bash -c "\"$0\" --gtest_filter='*.${scenario}' || true" $<TARGET_FILE:scenarios_test>)
  set_tests_properties(safeguard_${safeguard} PROPERTIES
    ENVIRONMENT TILLERKV_DISABLED_SAFEGUARD=${safeguard}
    PASS_REGULAR_EXPRESSION "VIOLATED;Expected equality;Expected: \\(reply.version")
endfunction()

add_scripted_safeguard_test(cache_idle_version VersionAdvancesWithoutWrites)
add_scripted_safeguard_test(cluster_id EarlierClusterCapturesNoNodeThroughItsOnlyRunningSeed)
add_scripted_safeguard_test(cluster_instance ClientOfEarlierClusterCommitsNothingInLaterOne)
add_scripted_safeguard_test(copied_disk OriginalOfCopiedDiskFormsNoQuorum)
add_scripted_safeguard_test(disk_binding ReplacedDiskFormsNoQuorum)
add_scripted_safeguard_test(fork_detection ReturningMembersStopForkedCluster)
add_scripted_safeguard_test(received_log_addresses ServersWithReplacedSeedsRejoin)
add_scripted_safeguard_test(recovery_delay OldCopiesWaitForMembersThatStartLater)
add_scripted_safeguard_test(await_epoch_start SuccessorReleasesNoOutcomeOfAdoptedRecordBeforeItsCommit)
add_scripted_safeguard_test(figure_8 QuorumOfCopiesDoesNotCommitRecordOfEarlierEpoch)
add_scripted_safeguard_test(hold_session_successors HeldCommitHoldsLaterCommitsOfItsSession)
add_scripted_safeguard_test(joint_quorum MajorityOfNewMembersAloneCommitsNothing/1)
add_scripted_safeguard_test(log_witness WitnessesPreventElectionByFormerMembers)
add_scripted_safeguard_test(absent_quorum OldCopiesWaitForAbsentPairDespiteOldWitnesses)
# The proof for RecoveryWaitsWhileAllOtherServersAreAbsent: on the same input, resuming serves an overwritten value.
add_test(NAME safeguard_absent_quorum_with_dead_servers
         COMMAND bash -c "\"$0\" --gtest_filter='*.CopiesWaitForDeadServersThatHaveSinceTakenOverLog' || true"
                 $<TARGET_FILE:scenarios_test>)
set_tests_properties(safeguard_absent_quorum_with_dead_servers PROPERTIES
  ENVIRONMENT TILLERKV_DISABLED_SAFEGUARD=absent_quorum PASS_REGULAR_EXPRESSION "Which is: \"old\"")
add_scripted_safeguard_test(bound_member_disks EmptyMemberProvesNothingAboutAddedServers)
add_scripted_safeguard_test(known_commit_point OldDisksOfEarlierMembershipElectNoLeader)
add_scripted_safeguard_test(watch_bypasses_admission NewsOfLeaseEndOvertakesDelayedTransactions)
add_scripted_safeguard_test(resend_renewals RenewalThatLeaderNeverAnnouncedOutlivesIt)
add_scripted_safeguard_test(newest_path LateBatchesOfAbandonedProxyDoNotRedirectReplies)
add_scripted_safeguard_test(lease_contact_clock LeaderThatHearsFewNodesEndsNoLease)
add_scripted_safeguard_test(lease_opening_version DelayedOpeningEndsNoLaterLeaseOfItsName)
add_scripted_safeguard_test(live_release UnnotifiedEngineCommitsNothingAndReleasesNothingAfterEndOfItsLease)
add_scripted_safeguard_test(read_only_confirmation ResumedLeaderNeitherCommitsNorConfirmsThroughUnfencedReplica)
add_scripted_safeguard_test(session_order OvertakenCommitNeverTakesEffect)
add_scripted_safeguard_test(pipelined_predecessor RejectionRerunsLaterCallsInOrder)
add_scripted_safeguard_test(sequence_read_check ReadOfPendingWriteConflictsWithLaterWriteFromOutside)
add_scripted_safeguard_test(cached_read_version StaleRangeIsValidatedAtItsOwnVersion)
add_scripted_safeguard_test(pipelined_commit RejectionRerunsLaterCallsInOrder)
add_scripted_safeguard_test(read_after_rejection RangeOlderThanConflictHistoryCostsOneRetryAndNoReload)
add_scripted_safeguard_test(read_min_version NoAttemptMissesCommitOfItsSession)
add_scripted_safeguard_test(sync AcknowledgedCommitSurvivesImmediatePowerLoss)
add_scripted_safeguard_test(verify_all_replicas UnverifiedQuorumElectsNoLeader)
add_scripted_safeguard_test(verify_confirmation CopyCountsOnlyAfterItsBindingIsCommitted)
add_scripted_safeguard_test(verify_epoch_start RecoveryWithCopyCommitsNothingWhileOriginalHasQuorum)
add_scripted_safeguard_test(verify_marker MarkerRevealsOldDisk)
add_scripted_safeguard_test(verify_whole_log CommittedBindingVerifiesNoReplicaThatLacksRecords)
add_scripted_safeguard_test(voter_recheck CandidateDoesNotCountVoterThatForgotItsGrant)
