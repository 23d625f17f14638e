// Usage: trade HOST:PORT,...
// Alice gives a sword to Bob, atomically. Build it with: cc trade.c -ltillerkv
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tillerkv/tillerkv_c.h>

static tillerkv_bytes view_text(const char* text) { return (tillerkv_bytes){text, strlen(text)}; }

static void require_success(const tillerkv_error* error) {
  if (error == NULL) return;
  fprintf(stderr, "%s\n", error->message);
  exit(1);
}

static bool create_sword(tillerkv_handle tx, void* context) {
  (void)context;
  // The commit repeats the error of a write.
  tillerkv_free_error(tillerkv_set(tx, view_text("gift/alice/sword"), view_text("+3")));
  return true;
}

// tillerkv_run calls this again after a conflict, and applies it once.
static bool give_sword(tillerkv_handle tx, void* recipient_key) {
  tillerkv_future* read = tillerkv_get(tx, view_text("gift/alice/sword"), false);
  const tillerkv_result* result = tillerkv_wait_for_result(read);
  const tillerkv_bytes* sword = result->elements;
  const bool has_sword = result->error == NULL && sword->data != NULL;
  if (has_sword) {
    tillerkv_free_error(tillerkv_clear(tx, view_text("gift/alice/sword")));
    tillerkv_free_error(tillerkv_set(tx, view_text(recipient_key), *sword));
  }
  tillerkv_free_future(read);
  return has_sword;
}

int main(int argc, char** argv) {
  const char* addresses = argc > 1 ? argv[1] : "127.0.0.1:7100";
  tillerkv_future* connection = tillerkv_connect(view_text(addresses), (tillerkv_connect_options){0});
  require_success(tillerkv_get_result(connection)->error);
  const tillerkv_handle db = tillerkv_get_result(connection)->number;
  tillerkv_free_future(connection);

  require_success(tillerkv_run(db, create_sword, NULL, 0, TILLERKV_DEFAULT_TIMEOUT));
  require_success(tillerkv_run(db, give_sword, "gift/bob/sword", 0, TILLERKV_DEFAULT_TIMEOUT));
  puts("Bob has the sword.");
  tillerkv_release_handle(db);
  return 0;
}
