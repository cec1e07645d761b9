# Build in the unpacked archive of `./currant dist`; see docs/containers.md:
#   docker build --file deploy/Dockerfile --tag currant:0.4.0 .
FROM docker.io/library/eclipse-temurin:25-jdk-noble

RUN groupadd --gid 10001 currant \
 && useradd --uid 10001 --gid currant --no-create-home currant \
 && install --directory --owner currant --group currant --mode 700 /var/lib/currant

COPY currant LICENSE /opt/currant/
COPY lib /opt/currant/lib

ENV PATH=/opt/currant:$PATH
USER 10001:10001
EXPOSE 7400 7401 7401/udp 9740
ENTRYPOINT ["currant"]
CMD ["server"]
