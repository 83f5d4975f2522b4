"""Checks the TypeScript client, and the types that others generate, against `/openapi.json`."""

import asyncio
import json
import os
import re
import shutil
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

import jsonschema
import pytest
import pytest_asyncio

from tools.conformance.test_openapi import fetch_document

pytestmark = pytest.mark.asyncio(loop_scope="module")
DIRECTORY = Path(__file__).parent
COMPILER = ["node_modules/.bin/tsc", "--strict", "--module", "nodenext", "--target", "es2022"]


async def run_program(project, *command, **variables):
    process = await asyncio.create_subprocess_exec(
        *command, cwd=project, env=os.environ | variables, stdout=asyncio.subprocess.PIPE
    )
    output = (await process.communicate())[0].decode()
    assert process.returncode == 0, output
    return output


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def project(tmp_path_factory):
    project = tmp_path_factory.mktemp("typescript")
    shutil.copytree(DIRECTORY / "typescript", project, dirs_exist_ok=True)
    shutil.copytree(DIRECTORY.parents[1] / "clients/typescript/src", project / "client")
    await run_program(project, "npm", "ci", "--no-audit", "--no-fund")
    return project


async def test_generated_types_accept_plain_bodies(cluster, project):
    (project / "openapi.json").write_text(json.dumps(await fetch_document(cluster)))
    generator = "node_modules/.bin/openapi-typescript"
    await run_program(project, generator, "openapi.json", "--output", "generated.ts")
    await run_program(project, *COMPILER, "--noEmit", "bodies.ts")


async def test_each_exchange_of_the_client_conforms_to_the_document(cluster, project):
    document, endpoints = await fetch_document(cluster), cluster.transport.endpoints
    await run_program(project, *COMPILER, "exchanges.ts")
    # Debian 12 has Node 18, in which `crypto` is a global only with this option.
    output = await run_program(
        project,
        *("node", "--experimental-global-webcrypto", "exchanges.js"),
        RECALLSTORE_URL=endpoints.urls["r1-1"],
        RECALLSTORE_API_KEY=endpoints.api_key,
    )

    def check_body(text, description):
        if reference := description.get("$ref"):
            description = document["components"]["responses"][reference.rpartition("/")[2]]
        schema = description["content"]["application/json"]["schema"]
        validator = jsonschema.Draft202012Validator(schema | {"components": document["components"]})
        validator.validate(json.loads(text))

    operation_ids = set()
    for exchange in json.loads(output):
        url = urlsplit(exchange["url"])
        [operation] = [
            operations[exchange["method"].lower()]
            for template, operations in document["paths"].items()
            if re.fullmatch(re.sub(r"\{\w+\}", "[^/]+", template), url.path)
        ]
        operation_ids.add(operation["operationId"])
        names = {name for name in exchange["headers"] if re.match("Recall-|If-|Idem", name)}
        assert names | parse_qs(url.query).keys() <= {p["name"] for p in operation["parameters"]}
        if exchange.get("request"):
            check_body(exchange["request"], operation["requestBody"])
        check_body(exchange["response"], operation["responses"][str(exchange["status"])])

    operations = [each for item in document["paths"].values() for each in item.values()]
    memory_ids = {each["operationId"] for each in operations if each["tags"] == ["memories"]}
    # A proxy may repeat the first three, and only the command line imports and exports.
    unused_ids = {
        "put_memory",
        "patch_memory",
        "delete_memory",
        "import_memories",
        "export_memories",
    }
    assert memory_ids - operation_ids == unused_ids
