# docker build --file deploy/Dockerfile --tag fleetcheck:0.4.0 .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --locked --release

FROM debian:bookworm-slim
COPY --from=build /source/target/release/fleetcheck /usr/local/bin/fleetcheck
RUN install --directory --owner 10001 /var/lib/fleetcheck
USER 10001
ENV FLEETCHECK_DATA_DIR=/var/lib/fleetcheck
EXPOSE 7400 7481
ENTRYPOINT ["fleetcheck"]
