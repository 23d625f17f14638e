# The unread error replies of many connections exhausted a node's memory

Found by a model acting as tester (model-labelled).

- **Symptom.** 8 connections that each sent 600,000 invalid requests, and read nothing, took over 256 MiB at a node.
- **Cause.** Only replies with rows had a limit across connections.
- **Fix.** `ReplyBudget` counts all other unsent messages to clients. When its upper bound passes 96 MiB, it subtracts what has been
  written, and closes the connections with the most until 72 MiB remain. Rows keep their own limits, which close no connection.
- **Tests.** `ReplyBudgetTest`, and `test_unread_error_replies_of_many_connections_share_a_limit`.
- **Cost.** A few virtual calls for each reply; not measured. A closed client reconnects and sends its requests again.
