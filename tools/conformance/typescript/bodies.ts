/** Plain request bodies, which the types that are generated from `/openapi.json` must accept. */

import type { components } from "./generated.js";

type Schemas = components["schemas"];

const filter = { kind: "fact", rank: { $gte: 3 } };

export const searches: Schemas["SearchRequest"][] = [
  { text: "tea" },
  { keywords: "tea", embedding: [1, 0], filter },
];
export const lists: Schemas["ListRequest"][] = [{}, { filter }, { limit: 5, order: "newest" }];
export const counts: Schemas["CountRequest"][] = [{}, { filter }];
export const wideSearch: Schemas["WideSearchRequest"] = { assistants: ["a"], keywords: "tea" };
export const wideList: Schemas["WideListRequest"] = { assistant_prefix: "a" };
export const wideCount: Schemas["WideCountRequest"] = { assistants: "all" };
export const memory: Schemas["MemoryBody"] = { text: "tea", metadata: { kind: "fact" } };
export const patch: Schemas["MemoryPatch"] = { text: "tea" };
export const batch: Schemas["BatchRequest"] = { operations: [{ op: "delete", id: "a" }] };
export const audit: Schemas["ClusterAuditRequest"] = {};

// @ts-expect-error The types still check a field.
export const invalidList: Schemas["ListRequest"] = { limit: "5" };
