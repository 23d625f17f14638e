# Feeds with old cursors starved the archive and all other feeds

Found by a model acting as tester (model-labelled).

- **Symptom.** A read-only client resumed 500 feeds from cursors of the last 40 s. The archive's lag then grew steadily. 18,000 idle feeds
  also stopped it.
- **Cause.** A round of a log member loaded one chunk for every distinct cursor, and a new request waited for the next round. The archive
  also shared one queue and one connection with the feeds of its node.
- **Fix.** Requests form three classes: those with system rows, which need the admin role, recent cursors, and old ones. The classes take turns
  with two chunks each: at its lowest cursor, which gathers the others into one pass, and for its longest-waiting request. The first class
  has its own queue and connections at the node.
- **Test.** `ChangeFeedTest.ManyOldCursorsDelayNeitherArchiveNorCurrentFeed`.
- **Cost.** The archive shares no load with the feeds, and its node opens one more connection.
