// Usage: scenarios ADDRESSES
// Uses the parts of the C API that the Go and C# clients do not, and adds 21 to the key "count".
#undef NDEBUG
#include <assert.h>
#include <poll.h>
#include <string.h>
#include <sys/wait.h>
#include <tillerkv/tillerkv_c.h>
#include <unistd.h>

static tillerkv_bytes view_text(const char* text) { return (tillerkv_bytes){text, strlen(text)}; }

static uint64_t take_number(tillerkv_future* future) {
  const tillerkv_result result = *tillerkv_wait_for_result(future);
  assert(result.error == NULL);
  tillerkv_free_future(future);
  return result.number;
}

static void expect_error(tillerkv_error* error, uint32_t code) {
  assert(error != NULL && error->code == code);
  tillerkv_free_error(error);
}

static void expect_failed_future(tillerkv_future* future, uint32_t code) {
  const tillerkv_error* error = tillerkv_wait_for_result(future)->error;
  assert(error != NULL && error->code == code);
  tillerkv_free_future(future);
}

static bool add_one(tillerkv_handle tx, void* must_fail) {
  return tillerkv_add(tx, view_text("count"), 1) == NULL && must_fail == NULL;
}

static tillerkv_handle begin_addition(tillerkv_handle db) {
  const tillerkv_handle tx = take_number(tillerkv_begin(db, false, 0));
  assert(add_one(tx, NULL));
  return tx;
}

static void check_handles(tillerkv_handle db) {
  const tillerkv_handle tx = begin_addition(db);
  expect_error(tillerkv_clear(db, view_text("count")), TILLERKV_INVALID_ARGUMENT);
  expect_failed_future(tillerkv_list_leases(tx, 0), TILLERKV_INVALID_ARGUMENT);
  tillerkv_release_handle(tx);
  tillerkv_release_handle(tx);
  expect_failed_future(tillerkv_commit(tx, NULL, 0), TILLERKV_CLOSED);
  expect_error(tillerkv_run(0, add_one, NULL, 0, 0), TILLERKV_CLOSED);
}

static void check_unretrieved_read(tillerkv_handle db) {
  const tillerkv_handle tx = begin_addition(db);
  tillerkv_notifier* notifier = tillerkv_create_notifier();
  tillerkv_future* read = tillerkv_get(tx, view_text("other"), false);
  if (tillerkv_request_notification(read, notifier, 7)) {
    struct pollfd request = {.fd = tillerkv_get_notifier_descriptor(notifier), .events = POLLIN};
    uint64_t tokens[2];
    assert(poll(&request, 1, -1) == 1);
    assert(tillerkv_take_notifications(notifier, tokens, 2, false) == 1 && tokens[0] == 7);
  }
  expect_failed_future(tillerkv_commit(tx, NULL, 0), TILLERKV_INVALID_ARGUMENT);
  tillerkv_free_future(read);
  tillerkv_free_notifier(notifier);
  tillerkv_release_handle(tx);
}

static void check_malformed_tuples(void) {
  const tillerkv_element elements[] = {{.kind = TILLERKV_ELEMENT_TUPLE, .integer = 1},
                                       {.kind = TILLERKV_ELEMENT_TUPLE, .integer = -1},
                                       {.kind = TILLERKV_ELEMENT_UUID},
                                       {.kind = 99}};
  for (size_t index = 0; index < sizeof(elements) / sizeof(*elements); ++index) {
    expect_failed_future(tillerkv_pack_tuple(&elements[index], 1), TILLERKV_INVALID_ARGUMENT);
  }
}

// Waits until `future` is complete, and frees it without retrieving its result.
static void free_completed_future(tillerkv_future* future) {
  tillerkv_notifier* notifier = tillerkv_create_notifier();
  uint64_t token = 0;
  if (tillerkv_request_notification(future, notifier, 1)) tillerkv_take_notifications(notifier, &token, 1, true);
  tillerkv_free_future(future);
  tillerkv_free_notifier(notifier);
}

static void check_unretrieved_batch(tillerkv_handle db) {
  const tillerkv_handle tx = take_number(tillerkv_begin(db, false, 0));
  assert(tillerkv_set(tx, view_text("feed"), view_text("")) == NULL);
  const uint64_t version = take_number(tillerkv_commit(tx, NULL, 0));
  tillerkv_release_handle(tx);
  const tillerkv_handle feed =
      take_number(tillerkv_read_changes(db, view_text("feed"), view_text("feee"), version - 1, version));
  free_completed_future(tillerkv_read_batch(feed, 0));
  tillerkv_future* read = tillerkv_read_batch(feed, 0);
  const tillerkv_result* result = tillerkv_wait_for_result(read);
  assert(result->element_count == 1 && ((const tillerkv_change_batch*)result->elements)->change_count == 1);
  tillerkv_free_future(read);
  tillerkv_release_handle(feed);
}

static void check_unretrieved_page(tillerkv_handle db) {
  const tillerkv_handle snapshot = take_number(tillerkv_open_snapshot(db, NULL, false, 0));
  const tillerkv_handle pages =
      take_number(tillerkv_iterate_range(snapshot, view_text("a"), view_text("z"), false, false));
  free_completed_future(tillerkv_read_page(pages));
  expect_failed_future(tillerkv_read_page(pages), TILLERKV_CLOSED);
  tillerkv_release_handle(pages);
  tillerkv_release_handle(snapshot);
}

static void check_unretrieved_claim_and_cancelled_revocation(tillerkv_handle db) {
  const tillerkv_bytes name = view_text("c-scenarios");
  tillerkv_future* opening = tillerkv_open_lease(db, name, (tillerkv_lease_options){.ttl = 60000000000});
  const tillerkv_result* lease = tillerkv_wait_for_result(opening);
  const tillerkv_session_options options = {.lease = lease->number, .pipeline_depth = 1};
  free_completed_future(tillerkv_open_session(db, (tillerkv_session_request){.client_id = name}, options));
  for (size_t owner_count = 1; owner_count > 0;) {
    tillerkv_future* query = tillerkv_get_owner(db, name, 0);
    owner_count = tillerkv_wait_for_result(query)->element_count;
    tillerkv_free_future(query);
  }
  tillerkv_future* revocation = tillerkv_revoke_lease(db, ((const tillerkv_lease_record*)lease->elements)->id, 0);
  tillerkv_cancel_future(revocation);
  take_number(revocation);
  tillerkv_release_handle(lease->number);
  tillerkv_free_future(opening);
}

// The attempt conflicts, and nobody retrieves the next one.
static void discard_next_attempt(tillerkv_handle db) {
  const tillerkv_handle attempt = take_number(tillerkv_begin_run(db, 0, 0));
  take_number(tillerkv_get(attempt, view_text("contended"), false));
  assert(add_one(attempt, NULL));
  const tillerkv_handle other = take_number(tillerkv_begin(db, false, 0));
  assert(tillerkv_set(other, view_text("contended"), view_text("")) == NULL);
  take_number(tillerkv_commit(other, NULL, 0));
  free_completed_future(tillerkv_finish_attempt(attempt, false));
  tillerkv_release_handle(other);
  tillerkv_release_handle(attempt);
}

static void check_inherited_future(tillerkv_handle db) {
  const tillerkv_handle tx = take_number(tillerkv_begin(db, false, 0));
  tillerkv_future* watch = tillerkv_watch(tx, view_text("unchanged"), 0);
  const pid_t child_id = fork();
  if (child_id == 0) {
    alarm(60);
    assert(!tillerkv_request_notification(watch, tillerkv_create_notifier(), 1));
    tillerkv_cancel_future(watch);
    expect_failed_future(watch, TILLERKV_CLOSED);
    _exit(0);
  }
  int status = -1;
  assert(waitpid(child_id, &status, 0) == child_id && status == 0);
  assert(tillerkv_get_result(watch) == NULL);
  tillerkv_free_future(watch);
  tillerkv_release_handle(tx);
}

static bool count_request_once(tillerkv_handle tx, void* call_count) {
  tillerkv_future* lookup = tillerkv_find_request_result(tx);
  const tillerkv_result stored = *tillerkv_wait_for_result(lookup);
  if (stored.element_count == 1) assert(memcmp(((const tillerkv_bytes*)stored.elements)->data, "result", 6) == 0);
  tillerkv_free_future(lookup);
  if (stored.error != NULL || stored.element_count == 1) return stored.error == NULL;
  ++*(int*)call_count;
  return tillerkv_store_request_result(tx, view_text("result")) == NULL;
}

static void check_actor_request(tillerkv_handle db) {
  const tillerkv_host_options options = {.request_prefix = view_text("requests/{}")};
  const tillerkv_handle host = take_number(tillerkv_open_actor_host(db, view_text("c"), view_text("host"), options));
  const tillerkv_handle call = take_number(tillerkv_create_actor_call(host, view_text("a"), view_text("1"), NULL, 0));
  int call_count = 0;
  assert(tillerkv_run(call, count_request_once, &call_count, 0, 0) == NULL);
  const int first_count = call_count;
  assert(tillerkv_run(call, count_request_once, &call_count, 0, 0) == NULL);
  assert(first_count > 0 && call_count == first_count);
  expect_failed_future(tillerkv_begin(call, false, 0), TILLERKV_INVALID_ARGUMENT);
  take_number(tillerkv_close_host(host, 0));
  expect_error(tillerkv_run(call, count_request_once, &call_count, 0, 0), TILLERKV_CLOSED);
  tillerkv_release_handle(call);
  tillerkv_release_handle(host);
}

// The exit must finish these commits, and report the one that fails.
static void discard_commits(tillerkv_handle db) {
  for (int index = 0; index < 21; ++index) {
    const tillerkv_handle tx = begin_addition(db);
    if (index == 0) tillerkv_invalidate_transaction(tx, view_text("unseen reason"));
    tillerkv_free_future(tillerkv_commit(tx, NULL, 0));
    tillerkv_release_handle(tx);
  }
}

int main(int argc, char** argv) {
  assert(argc == 2);
  const tillerkv_handle db = take_number(tillerkv_connect(view_text(argv[1]), (tillerkv_connect_options){0}));
  assert(tillerkv_run(db, add_one, NULL, 0, 0) == NULL);
  expect_error(tillerkv_run(db, add_one, "fail", 0, 0), TILLERKV_APPLICATION_ERROR);
  check_handles(db);
  check_unretrieved_read(db);
  check_malformed_tuples();
  check_unretrieved_batch(db);
  check_unretrieved_page(db);
  check_unretrieved_claim_and_cancelled_revocation(db);
  check_actor_request(db);
  discard_next_attempt(db);
  check_inherited_future(db);
  discard_commits(db);
  return 0;
}
