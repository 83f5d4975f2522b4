FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked

FROM debian:bookworm-slim
COPY --from=build /source/target/release/recallstore /usr/local/bin/
USER 10001:10001
# Mount one replica's directory from `cluster init` here.
VOLUME /replica
ENTRYPOINT ["recallstore"]
CMD ["serve", "--config", "/replica/replica.toml"]
