export { connect, Database, getPrefixRange, Session } from "./database";
export * from "./errors";
export { OwnerLease } from "./owner_lease";
export { RunRecord } from "./run_record";
export { Stream } from "./stream";
export * as testing from "./testing";
export * as tuple from "./tuple";
export { Reader, Snapshot, Transaction, Watch } from "./transaction";
export type * from "./types";
