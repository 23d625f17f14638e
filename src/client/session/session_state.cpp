#include "client/session/session_state.h"

#include "client/client_core.h"

namespace tillerkv::client {

SessionState::~SessionState() {
  core->post_task([core = core, entry = entry] { core->get_sessions().remove_session(entry); });
}

}  // namespace tillerkv::client
