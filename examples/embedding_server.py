"""An OpenAI-compatible embedding endpoint on 127.0.0.1, which runs all-MiniLM-L6-v2."""

import argparse
import json
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from examples.embedder import Embedder

MODEL_NAME = "all-MiniLM-L6-v2"


class EmbeddingHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    embedder: Embedder

    def do_POST(self) -> None:
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if (self.path, request.get("model")) != ("/v1/embeddings", MODEL_NAME):
            self.send_json(404, {"error": f"only /v1/embeddings with {MODEL_NAME} exists"})
            return
        texts = [request["input"]] if isinstance(request["input"], str) else request["input"]
        vectors = self.embedder.embed_sentences(texts).tolist()
        data = [{"index": index, "embedding": vector} for index, vector in enumerate(vectors)]
        self.send_json(200, {"object": "list", "model": MODEL_NAME, "data": data})

    def send_json(self, status: int, body: object) -> None:
        content = json.dumps(body).encode()
        self.send_response_only(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=7399, help="0 selects a free one")
    port = parser.parse_args().port
    EmbeddingHandler.embedder = Embedder()
    with ThreadingHTTPServer(("127.0.0.1", port), EmbeddingHandler) as server:
        print(f"http://127.0.0.1:{server.server_port}/v1", flush=True)
        server.serve_forever()


if __name__ == "__main__":
    main()
