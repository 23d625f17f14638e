// Package tillerkv is the Go client of the tillerkv transactional key-value store. It calls libtillerkv.so.
//
//	db, err := tillerkv.Connect("127.0.0.1:7100,127.0.0.1:7101", nil)
//	if err != nil {
//		return err
//	}
//	defer db.Close()
//	return db.Run(ctx, func(tx *tillerkv.Transaction) error {
//		return tx.Add([]byte("alice/gold"), 5)
//	})
//
// The deadline of a context is the timeout of its call. Without a deadline, a call has 30 s, and a wait for an event
// has no timeout. A nil pointer to options, and a zero field of them, select the defaults.
//
// All types except RangeIterator are safe for concurrent use. Arguments are copied, and results belong to the caller.
package tillerkv
