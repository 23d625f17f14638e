// Lets a process load several shared libraries that each contain the client.
//
// Generated code registers its schemas at load time in the descriptor pool of libprotobuf.so, which aborts at a
// duplicate. The client uses no reflection, so the linker redirects those calls to this function. libprotobuf still
// registers a schema at its first reflective use.

namespace tillerkv {

void skip_schema_registration(void* runner, const void* table) asm("__wrap_" TILLERKV_REGISTRATION_SYMBOL);
void skip_schema_registration(void* /*runner*/, const void* /*table*/) {}

}  // namespace tillerkv
