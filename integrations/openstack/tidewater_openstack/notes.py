"""What a compute host must remember about its servers if nova-compute dies."""

import json
import os
from enum import StrEnum
from pathlib import Path
from typing import Any


class Note(StrEnum):
    """The kinds of file that a server can have here."""

    # The run of each disk from which its memory was saved.
    SAVED = "saved"
    # The name that each of those runs had once it had ended.
    ENDED = "ended"
    # The handovers that are due if its migration succeeds, or if its memory is restored.
    MIGRATING = "migrating"
    RESTORING = "restoring"
    # What Nova needs in order to conclude its migration.
    UNFINISHED = "unfinished"
    # Its attachments in Cinder before its migration.
    ATTACHED = "attached"


class Notes:
    """A directory of JSON files. A server is named by its UUID."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        # A note may hold the passwords of other back ends' volumes.
        directory.mkdir(mode=0o700, exist_ok=True)

    def servers(self, note: Note) -> list[str]:
        return [path.stem for path in self._directory.glob(f"*.{note}")]

    def read(self, server: str, note: Note) -> Any:
        try:
            return json.loads((self._directory / f"{server}.{note}").read_text())
        except FileNotFoundError:
            return None

    def strike(self, server: str, note: Note, sent: object) -> None:
        if self.read(server, note) == sent:
            self.write(server, note, None)

    def write(self, server: str, note: Note, contents: object) -> None:
        """Replaces a note durably, or removes it if there are no contents."""
        path = self._directory / f"{server}.{note}"
        if contents:
            draft = path.with_name(f"{path.name}.new")
            with draft.open("w") as file:
                json.dump(contents, file)
                file.flush()
                os.fsync(file.fileno())
            draft.replace(path)
        elif path.exists():
            path.unlink(missing_ok=True)
        else:
            return
        directory = os.open(self._directory, os.O_RDONLY)
        try:
            os.fsync(directory)
        finally:
            os.close(directory)
