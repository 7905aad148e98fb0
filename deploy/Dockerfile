# Build it in the unpacked release archive: docker build -f deploy/Dockerfile -t millrace:0.7.0 .
FROM eclipse-temurin:17-jre

COPY millrace millrace.jar LICENSE THIRD-PARTY.txt /opt/millrace/
COPY lib /opt/millrace/lib
COPY deploy /opt/millrace/deploy
# The first run makes the class-data archive, which a node could not write later.
RUN /opt/millrace/millrace -V && install -d -o 10001 -g 10001 -m 700 /var/lib/millrace

ENV PATH=/opt/millrace:$PATH
USER 10001:10001
EXPOSE 7400 7401
ENTRYPOINT ["/opt/millrace/millrace"]
CMD ["--help"]
