# Review of the last fixes of the second round

In progress.
