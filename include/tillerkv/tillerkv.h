// The tillerkv client. Requires C++23. See docs/client.md.
#pragma once

#include "tillerkv/actor_host.h"
#include "tillerkv/database.h"
#include "tillerkv/error.h"
#include "tillerkv/future.h"
#include "tillerkv/limits.h"
#include "tillerkv/queue.h"
#include "tillerkv/reader.h"
#include "tillerkv/transaction.h"
#include "tillerkv/tuple.h"
