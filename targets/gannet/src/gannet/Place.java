package gannet;

/** One port of one switch, written as "7:4". */
record Place(long dpid, int port) {
    static Place parse(String text) {
        String[] parts = text.split(":");
        return new Place(Long.parseLong(parts[0]), Integer.parseInt(parts[1]));
    }

    @Override
    public String toString() {
        return dpid + ":" + port;
    }
}
