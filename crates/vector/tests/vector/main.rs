mod embedder;
mod generators;
mod kernels;
mod score;
