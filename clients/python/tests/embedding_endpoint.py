"""A mock of an OpenAI-compatible embedding endpoint."""

import contextlib
import json
import random
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from tools.harness.local_cluster import DIMENSION

TOPICS = [("peanuts", "food"), ("film", "cinema"), ("tea", "drink")]


def embed_texts(texts):
    """Texts of one topic are close. Like a real model, it returns other bits each time."""
    return [
        [float(any(word in text for word in words)) for words in TOPICS]
        + [0.1 + random.random() / 1e4] * (DIMENSION - len(TOPICS))
        for text in texts
    ]


class EmbeddingHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.requests.append((self.path, self.headers["Authorization"], request))
        status = self.server.statuses.pop(0) if self.server.statuses else 200
        if any("refused" in text or not text.strip() for text in request["input"]):
            status = 400
        vectors = self.server.embed_texts(request["input"])
        data = [{"index": index, "embedding": each} for index, each in enumerate(vectors)]
        body = {"data": data[::-1]} if status == 200 else {"error": "the mock's message"}
        self.send_response_only(status)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())


class EmbeddingServer(ThreadingHTTPServer):
    request_queue_size = 64


@contextlib.contextmanager
def start_endpoint():
    with EmbeddingServer(("127.0.0.1", 0), EmbeddingHandler) as server:
        server.requests, server.statuses, server.embed_texts = [], [], embed_texts
        server.url = f"http://127.0.0.1:{server.server_port}/v1"
        threading.Thread(target=server.serve_forever, args=(0.02,)).start()
        try:
            yield server
        finally:
            server.shutdown()
