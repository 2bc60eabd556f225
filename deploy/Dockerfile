# From the root of the repository:
#
#   docker build -f deploy/Dockerfile -t lanternwall .
#
# The image holds the static program and root certificates, and nothing else.
# docs/operators/setup.md says how to run it.

ARG GO_IMAGE=golang:1.26
FROM ${GO_IMAGE} AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN go run ./internal/ui/browser/pack \
 && CGO_ENABLED=0 go build -tags packaged -trimpath -ldflags='-s -w' -o /out/lanternwall ./cmd/lanternwall \
 && mkdir -p /state/lanternwall && chmod 700 /state/lanternwall

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /out/lanternwall /lanternwall
COPY --from=build --chown=65532:65532 /state/ /var/lib/
USER 65532:65532
# Every command's --home defaults to the working folder.
WORKDIR /var/lib/lanternwall
VOLUME /var/lib/lanternwall
# Clients, peers and the bulletin, plain or over HTTPS. The private port is not for publishing.
EXPOSE 7401 7402 7404 443
HEALTHCHECK --start-period=2m CMD ["/lanternwall", "status"]
ENTRYPOINT ["/lanternwall"]
CMD ["server", "--json"]
