"""An assistant that remembers across conversations. Each run is one conversation.

It stores every statement, and answers a question with the memory that is closest in meaning.
A full assistant would give the search results to a language model as context.
"""

import argparse
import sys

from examples.embedder import Embedder
from recallstore import Client, RefusedError, UnknownOutcomeError

MIN_SCORE = 0.2


def create_reply(client: Client, embedder: Embedder, assistant: str, message: str) -> str:
    (embedding,) = embedder.embed_sentences([message])
    if not message.endswith("?"):
        receipt = client.add_memory(assistant, message, embedding=embedding)
        return f"[{receipt.origin.rpartition('.')[0]}] I will remember that."
    response = client.search_memories(assistant, embedding=embedding, k=1, min_score=MIN_SCORE)
    if not response.results:
        return f"[{response.replica}] You have not told me."
    return f"[{response.replica}] You told me: {response.results[0].text!r}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("assistant", help="the name under which the memories are stored")
    assistant = parser.parse_args().assistant
    with Client() as client:
        embedder = Embedder()
        print("Tell me something, or ask a question. Ctrl-D ends the conversation.", flush=True)
        for message in filter(None, map(str.strip, sys.stdin)):
            try:
                reply = create_reply(client, embedder, assistant, message)
            except RefusedError as error:
                reply = f"That failed, and nothing was stored: {error}"
            except UnknownOutcomeError as error:
                reply = f"That may or may not have been stored: {error}"
            print(reply, flush=True)


if __name__ == "__main__":
    main()
