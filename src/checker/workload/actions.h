// The actions of the workload: sequences of client calls.
#pragma once

#include "checker/workload/game.h"

namespace tillerkv::checker {

// An action resolves its own unknown outcomes before it ends. Its result has no meaning.
class Actions {
 public:
  Actions(Recorder& recorder, Game& game, const WorkloadOptions& options)
      : recorder_(recorder), game_(game), options_(options) {}

  Future<void> execute_random_action();
  Future<void> read_leaderless_snapshot();
  Future<void> run_engine_group();
  Future<void> run_actor_set();

 private:
  Future<void> execute_transaction(const Source& source);
  Future<void> read_strict_snapshot();
  Future<void> watch_counter();
  Future<void> commit_duplicates();
  Future<void> use_sessions();
  // Mixes caller-owned and automatic sequences, reopenings and outcome queries on one client ID.
  Future<void> mix_session_calls();
  // Deletes a client ID that has outcomes, and then repeats its commits, before and after a new session opens.
  Future<void> delete_client();
  // Commits automatically, and then names the sequence that the session would assign next.
  Future<void> commit_next_sequence(Source source, TransactionBody body);
  Future<void> commit_without_waiting(Source source, TransactionBody body);
  // Opens a session while `source` commits. On success it replaces `source`, and both commit under `id`.
  Future<void> replace_session(Source& source, CommitId id, TransactionBody body);
  std::string create_client_id();
  CommitId take_commit_id();

  Recorder& recorder_;
  Game& game_;
  const WorkloadOptions& options_;
  // The caller-owned client IDs that no action uses now, each with its last sequence.
  std::vector<CommitId> idle_ids_;
  std::uint64_t client_id_count_ = 0;
};

}  // namespace tillerkv::checker
