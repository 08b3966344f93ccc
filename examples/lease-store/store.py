"""A counter in SQLite that only the holder of a lease may write. Lease.tla is its model."""

import sqlite3


class Store:
    def __init__(self) -> None:
        self.database = sqlite3.connect(":memory:", isolation_level=None)
        self.database.execute("CREATE TABLE space AS SELECT 0 AS epoch, 0 AS counter")

    def read_row(self) -> tuple[int, int]:
        epoch, counter = self.database.execute("SELECT epoch, counter FROM space").fetchone()
        return epoch, counter

    def acquire_lease(self) -> int:
        update = "UPDATE space SET epoch = epoch + 1 RETURNING epoch"
        return int(self.database.execute(update).fetchone()[0])

    def write_counter(self, value: int, token: int) -> bool:
        update = "UPDATE space SET counter = ? WHERE epoch = ?"
        return self.database.execute(update, (value, token)).rowcount == 1
