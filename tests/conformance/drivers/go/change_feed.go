package main

import (
	"io"

	"tillerkv"
)

// A timedChangeFeed yields one change at a time, as Python does.
type timedChangeFeed struct {
	*tillerkv.ChangeFeed
	timeout argument
	unread  tillerkv.ChangeBatch
	version uint64
}

var mutationNames = map[tillerkv.MutationType]string{
	tillerkv.MutationSet: "set", tillerkv.MutationClear: "clear", tillerkv.MutationClearRange: "clear_range",
	tillerkv.MutationAdd: "add", tillerkv.MutationSetMax: "set_max", tillerkv.MutationSetMin: "set_min",
	tillerkv.MutationImport: "import",
}

func encodeChange(change tillerkv.Change) fields {
	var mutations []any
	for _, mutation := range change.Mutations {
		var delta any
		if mutation.Type >= tillerkv.MutationAdd && mutation.Type <= tillerkv.MutationSetMin {
			delta = mutation.Delta
		}
		mutations = append(mutations, []any{mutationNames[mutation.Type], mutation.Key, mutation.Value, mutation.End, delta})
	}
	commitTime := float64(change.CommitTime.UnixMilli()) / 1000
	return fields{"change": encodeValue([]any{change.Version, commitTime, change.ClientID, change.Annotation, mutations})}
}

func openChangeFeed(db *tillerkv.Database, arguments []argument) (feed *timedChangeFeed, err error) {
	version := arguments[2].getUint64()
	feed = &timedChangeFeed{timeout: arguments[4], unread: tillerkv.ChangeBatch{Version: version}, version: version}
	if arguments[3].value == nil {
		feed.ChangeFeed, err = db.ReadChanges(getKeyRange(arguments), version)
	} else {
		feed.ChangeFeed, err = db.ReadChangesUntil(getKeyRange(arguments), version, arguments[3].getUint64())
	}
	return feed, err
}

func (r request) callChangeFeed(feed *timedChangeFeed) (any, error) {
	switch r.Method {
	case "close":
		feed.Close()
		feed.unread = tillerkv.ChangeBatch{Version: feed.version}
		return nil, nil
	case "next":
		for ctx := feed.timeout.getContext(); len(feed.unread.Changes) == 0; {
			feed.version = feed.unread.Version
			batch, err := feed.ReadBatch(ctx)
			if err == io.EOF {
				return nil, nil
			} else if err != nil {
				return nil, err
			}
			feed.unread = batch
		}
		change := feed.unread.Changes[0]
		feed.version, feed.unread.Changes = change.Version, feed.unread.Changes[1:]
		return change, nil
	}
	return r.getProperty(fields{"version": feed.version})
}
